# k21: the shell's `EXECUTE` and `COPY … TO STDOUT` were not taken over

**How it showed.** They failed with 40001 when their coordinator was killed.

**Cause.** Only a plain query was marked as one whose client follows it.

**Fix.** These are marked too.

**Test.** `test_k21_…` in `tests/bugs/test_clients.py`.

**Cost.** They keep a journal, as the shell's other queries do.

**Second try.** `COPY … TO STDOUT`, `EXECUTE` with a computed argument in a block, and a sorted `EXECUTE` each gave all
200,000 rows once through a kill.
