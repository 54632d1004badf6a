# p10: the history said `finished` of a query whose client got an error

**How it showed.** The database was down for 52 s as a query ended. The client got 57P03, and the row later said
`finished`.

**Cause.** The end stayed in the recorder's queue after the session had given up on it.

**Fix.** The session then denies that end. Every transaction of the recorder carries the denials, so the one that writes
the end also turns it into the client's error.

**Tests.** `test_p10_…`.

**Cost.** None. If the end had committed and only its answer was lost, the row is right once its coordinator reaches the
database again.

**Second try.** Ten kinds of statement met an outage of 55 s, and each row agreed with its client. But a write inside a block, whose end
alone was held up, got 57P03 and stayed `finished`. It now denies its end too. That test runs only with `-m long`.
