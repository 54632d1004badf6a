# p39: `ANALYZE` failed if its table was replaced or dropped meanwhile

**How it showed.** In a second try at p6, with 40001. A plain `ANALYZE` of all tables also ended at the first that had gone.

**Cause.** It runs several queries by the table's name, and then stores statistics under the id that it began with.

**Fix.** If it fails and the table has gone by then, it goes on to the next. That is the outcome of an `ANALYZE` that had
ended just before the change. A cancellation or a timeout still ends it.

**Test.** `test_p39_…` in `tests/bugs/test_promises.py`. **Cost.** None.
