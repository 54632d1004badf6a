# f39: three more folders changed a table in silence

**How it showed.** Somebody's `_staging-march/` hid the `part-00000.parquet` beside it. `region=north.bak/` beside `region=north/`
doubled its rows, under a new region. A file whose `year` had Arrow's type `null` ignored its folder `year=2026/`.

**Cause.** f2 took any `_staging-…` for an export's. f6 did not look at the ending of a partition. f5 asked only whether the
file had the column.

**Fix.** An export's staging folder has only hexadecimal digits after the dash. A partition with the ending of a backup or of
an unfinished file is refused with `42809` if the one without it has files. Alone it is a value, as it always was. A column
without a type counts as lacking.

**Test.** `test_f39_…` in `tests/bugs/test_files.py`.

**Cost.** True values such as `a` and `a.old` need `%2E` for that dot.

**Second try.** Copies in `.tmp`, `~`, `.BAK`, and an outer `.old` were refused, and Hive's and Spark's staging folders were
passed over. `k=1 copy`, `k=1.bak.bak` and `K=1.bak` beside `k=1` count as other values of `k`, as any other text would.
