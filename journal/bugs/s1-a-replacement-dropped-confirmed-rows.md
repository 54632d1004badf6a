# s1: replacing a table from itself dropped rows that were confirmed meanwhile

**Showed.** An `INSERT` was confirmed while `CREATE OR REPLACE TABLE t AS SELECT … FROM t` ran, and its row was gone afterwards.

**Cause.** The commit replaced the table by name, and did not know what its query had read.

**Fix.** A write notes the tables that it pinned, and the revision before that. Every table now records when rows were
last added, which a merge does not do. A commit that drops or replaces a table which one of its writes read checks, inside
its own transaction, that it is the same table and has gained no rows. A statement that is alone runs again, up to eight
times. So does an `INSERT` that a replacement has overtaken. Any other transaction fails with 40001.

**Tests.** `test_s1_…`, and in `tests/test_transactions.py` the updates by replacement and the checks of a commit.

**Cost.** A replacement of a table into which others insert without pause does its work eight times, and then fails.

**Second try.** The table was read through a view, a scalar subquery, a recursive query and `IN`, into another table,
across a failed statement and a savepoint, and then replaced. Each commit failed with 40001 and kept the row.
With the insert at another coordinator, on both catalogs, a replacement by `count(*)`, by `max` through a view, by a sample
and by `EXISTS` each ran again and saw the row. A replacement by a file that `COPY … TO` has just made of the table does not
count as having read it.
