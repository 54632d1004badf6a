# a30: a query that had spent its planning effort might never be reviewed again

**How it showed.** In the planner's tests, a query with next to no effort in its account wrote all 2 billion rows of a table that was said to have
1,000. To empty the account, the test tells it of 100,000 other queries. A long query of many joins can empty it too.

**Found by** a reader of `planner/src/effort.rs`, and confirmed by its fixer.

**Cause.** A review that ran out of steps kept the plan, and had used up its surprise, so nothing asked for another. And each event could spend all
that the last had brought in, so the account might never hold enough for a whole review.

**Fix.** The review is owed. Half of the query's income is put aside until it has four times the steps of the last try, and then the next commit or
heartbeat makes it. Other reviews and rules go on meanwhile, with the other half. One that fails with an event's full grant is given up, as before.

**Test.** `a30_…` in `crates/planner/src/tests.rs`.

**Cost.** Such a query plans more, within the same account.

**Second try.** Chains of 3 to 60 joins with a table 1,000 times larger than was said, with no samples or footers, alone and beside 40 queries. Each plan
was mended, and moved within 11% of the bytes of the true one. Nothing shows from outside whether a review was ever postponed.
