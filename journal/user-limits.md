# Who fails when something runs out

**The problem.** One user's unread cursors hurt everybody else. Ten of them, with `--max-running 10`, kept
another user queued until a timeout. With forty, the *other* user failed with `53100`. With 200, the
coordinator spooled 3.3 GB. And 222 `PREPARE`s of 3 MB took 1 GB.

These were decided by argument. `tests/test_limits.py` has each case.

| What | Options | Chosen, and why |
|---|---|---|
| Places | End idle cursors after a time; run them to their end on disk; **park them** | Tools keep cursors open for hours, and a result may not fit. A query that is unread for 200 ms gives up its place and keeps its work. |
| A parked query that is read again | Take a place at once; **queue, with a new trial** | Else reading one row from each of 1,000 cursors would pass every limit. It is never refused, since its client has rows. |
| A worker's disk | End the largest query, as before; **the largest of the user who has most** | Forty small cursors were each smaller than one honest join. |
| Who counts that disk | The scheduler; **the worker** | Only the worker sees spills, and the queries of all coordinators. |
| The spool | Refuse the next slice; **end unread results** | Refusing would fail the user's query that *is* being read, and 200 clients under one name must queue and not fail. |
| Time | A default `statement_timeout`; a ceiling; **both** | A default is a courtesy, which `SET` lifts. The ceiling is on at 12 h, and `SHOW statement_timeout` stays 0, as in PostgreSQL. |
| Signals between coordinators | A table; a connection; **the news in the lease** | It is written and read five times a second already, and coordinators still never speak to each other. |

## What we got wrong

- The worker marked a query that had to go, and waited for its next write to tell it. An unread cursor
  never writes again. The heartbeat now names such queries.
- A cursor that had failed stayed `running` in the history, with its rows in the spool, until somebody read
  it. One that fails for disk is now ended at once.
- We took the window of 32 MiB for the most that an unread result holds. It only keeps slices from
  *beginning*: one cursor over a series of 8 million rows had 4 million of them in the spool. So bytes are
  counted as they arrive.

The limits are counted by each coordinator, so a user who uses three can have three times as much.
