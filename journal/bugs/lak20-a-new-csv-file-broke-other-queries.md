# lak20: a new CSV file failed queries that did not read its column (partly open)

**Found by.** An independent test of the fixes of files.

**How it showed.** A new column with `9%` gave 22P02 to queries of other columns. A view of a column that was empty gives 42804 once that has numbers.
Of two files that each add another column, the second is refused as a renaming.

**Cause.** The fixes of lak4 and lak10 infer types as `CREATE` does, and a view records the provisional `text` as a real type.

**Fixed.** An ambiguous new column joins the table without a type. With the fix of lak22, it fails only the scans that use it.

**Open.** The view, and the two files. A view would have to record that a column had no type yet, which was not tried. They are clear errors, where lak4 and lak10 were wrong answers, so those fixes stay.
The view's test is expected to fail.

**Test.** `test_lak20_…` in `tests/lake/test_csv.py`.
