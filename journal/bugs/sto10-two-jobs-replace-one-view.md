# sto10: two jobs that moved a view's rows and replaced it both committed

**Found by** an independent test of the fixes to stored tables.

**How it showed.** The rows were doubled. And a `CREATE OR REPLACE VIEW` in a transaction overwrote a view that another had made meanwhile.

**Cause.** Since [sto3](sto3-two-jobs-move-one-table.md) a write noted only the names of its views, and creating a view had no precondition.

**Fix.** A write notes what each view was before it was planned. Tables and views now get their preconditions in one place.

**Cost.** Such transactions get 40001, as they do with tables.

**Tests.** `test_sto10_…` in `tests/bugs/test_confirmations.py`.

**Second try,** by an independent test at `366277be`. It held in that test's own variations.
