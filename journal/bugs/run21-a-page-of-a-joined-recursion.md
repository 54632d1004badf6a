# run21: a joined recursion lost its order past a left join under a `LIMIT`

**Found by** an independent test of recursions, by random shapes beside PostgreSQL.

**How it showed.** `r JOIN u … LEFT JOIN LATERAL (…) ON true LIMIT 9 OFFSET 9` gave rounds 15, 1, 12, 2 and so on, for 9 to 17.

**Cause.** The kept side of a left join gets a limit of its own, so that an endless recursion ends. Above the earlier join, that limit needs a sort by round.
The outer limit took it for a written sort, whose order no join keeps, and so sorted nothing.

**Fix.** A sort whose first key is the round's number counts as the recursion's own order. No written key can name that number.

**Tests.** `test_run21_…` in `tests/test_early_limits.py`.

**Cost.** One more sort, of rows that a limit has bounded.

**Second try.** None yet.
