# f6: a folder that starts with `_` was read, if its name had `=`

**How it showed.** `_day=2026-03-01/` beside `day=2026-03-01/` doubled the rows.

**Cause.** Once a name parsed as a partition, only a dot hid it.

**Fix.** Such a folder is entered only if it names a partition of the table. At `CREATE` it is one if
`PARTITIONED BY` says so or every file is in one. Other folders go by the endings that files do: `.tmp` is
skipped, and `.bak` is refused.

**Test.** `test_f6_…` in `tests/bugs/`.

**Cost.** A table made earlier that has all its files under `_k=…`, and no column `_k`, fails with `58P01`
until it is made again. CSV has no partitions, so such folders are always hidden there.

**Second try.** `_day=1` and `.day=1` were passed over. `day=1.bak` and `day=1~` failed the query, since they
are no numbers.

**Third try.** The same at `CREATE`, in CSV and in a bucket held. `region=north.bak` doubled rows (f39).
