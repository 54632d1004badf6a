# q111: a series in `FROM` could not end at `(SELECT count(*) …)`

**How it showed.** It was 42000, with a dump of Rust structures. It came up in a second try at q67.

**Cause.** A series is computed as the query runs if a bound names a column, and this subquery names none.

**Fix.** Any subquery counts.

**Test.** `test_q111_…` in `tests/bugs/test_statements.py`.

**Cost.** None.
