# p53: a late answer of the catalog's database can make a coordinator restart itself

**How it shows.** One of three coordinators is isolated for 4.7 s. Two seconds later it says that PostgreSQL "may have lost commits that it had
confirmed", which is untrue, and starts again. Nine statements fail, with 57P03 or a lost connection. No answer is wrong, no write is lost, and it is
back within a second. It breaks the promises C7, A10 and A15.

**Found by** the promise check as it was first written: `mixed`, seed 7240, at `fdbcb376`. It was seen once.

**Cause,** by reading, and the test stages it. `Database::transact` in `crates/catalog/src/database.rs` tests `comes_again` before the commit.
A transaction advances a counter to N, and the answer is held up. The server drops the transaction after 2 s, another coordinator commits N, and
another thread here sees that. Then the answer arrives, N seems to come again, and `went_back` is set for good. That check came with `d7a2f485`.

**Fix.** That check is gone. Under the second rule of [the quorum](../catalog-quorum.md), a transaction looks only for what its process had seen before it began.

**Test.** `test_p53_…` in `tests/bugs/test_remainders.py`, which is long.

**Second try.** Not tried apart from the runs under load in [s44](s44-a-commit-confirmed-in-one-zone.md), whose clients got no error but broken connections.
