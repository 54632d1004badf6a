# p30, L13: after a failover to a standby that lagged, a query was taken over from half a journal

**How it showed.** The standby stopped hearing, a client read on, and its coordinator and the database died. The other
coordinator adopted the query from the journal's older part, and made the later pages anew. They need not come in the
order in which the client had them, though no wrong row was seen. A takeover that was lost could likewise be made twice, under one epoch, and the ids
of queries that were lost were given out again while their clients could still come for rows.

**Cause.** The fences of a takeover are all rows of the catalog, and go back with it. The coordinator that could have
noticed may be the one that died.

**Fix.** A journal records PostgreSQL's timeline, unless the server waits for a synchronous standby. On another timeline
the query's next save or takeover fails it with 40001, in the same transaction, which fences every owner. A journal
with a gap is not taken over. The first ids of queries on a new timeline are ten million further on.

**Test.** `test_p30_…` in `tests/bugs/test_failover.py`, with a real base backup and a promotion.

**Cost.** A query that could be taken over fails at an asynchronous failover, even if nothing of it was lost. One more
statement in each save of a journal, one more round trip for a new connection, and the migration `timelines`.

**What is left.** A server that claims a synchronous standby and fails over to another, or that hides its timeline,
is believed, which led to [p55](p55-a-takeover-from-half-a-journal.md). The history loses what the standby never got.

**Second try.** A restore from a backup takes the catalog back as a failover does, and was not noticed. That is p38.
