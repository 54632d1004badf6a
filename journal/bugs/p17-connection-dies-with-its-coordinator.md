# p17, L5: a PostgreSQL connection ends with its coordinator

**How it showed.** A cursor's coordinator is killed. The next `FETCH` gets a broken connection, though another
coordinator is up.

**Cause.** The socket and its TLS session end with the process, and the protocol has no way to go on with an answer over
a new one.

**Tests.** `test_p17_…`: one goes through a gateway, and one shows that the client is told.

**Tried.** Nothing, since no fix on our side is possible: the client would have to reconnect and say how many rows it
has, as `pivotwell sql` does. A proxy in between would only be the next process whose death ends the connection. No
confirmed write is lost.

**Fix.** That guess was half right. A proxy is one more process, but one that runs no SQL and can live on the client's machine: see [the gateway](../gateway.md). A direct connection still ends, and is told so.
