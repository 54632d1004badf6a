# cli1: after a refused `CopyFrom`, statements got the answers of earlier ones

**Found by** an independent test of the clients, with pgx.

**How it showed.** `COPY … FROM STDIN` is refused. From then on each statement got the answer of the one two before it, so an insert that had failed was confirmed.

**Cause.** pgx sends its rows without waiting to be asked. Each such message was "unexpected", and got an error and a `ReadyForQuery` of its own.

**Fix.** The messages of a copy are dropped as they are read, as in PostgreSQL. Any other message that is not expected closes the connection.

**Elsewhere.** Every message was read through in every state.

- A second `Execute` of an insert's portal said `INSERT 0 1` again, and inserted nothing. It is now 55000, as in PostgreSQL.
- A connection that is ending sends no error for the statement that it cuts short, but went on to answer the messages behind it. It now stops there. This was read, and not seen.
- A `Describe` or a `Close` of an unknown kind was taken for a portal's. It is now 08P01.

**Tests.** `test_cli1_…` in `tests/bugs/test_outcomes.py`. **Cost.** None.

**Second try.** It held in an independent test: 100 cases with pgx 5.14, and others with lib/pq and pg-copy-streams.
