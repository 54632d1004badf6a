# lak20: a new CSV file failed queries that did not read its column

**Found by.** An independent test of the fixes of files.

**How it showed.** A new column with `9%` gave 22P02 to queries of other columns. A view of a column that was empty gives 42804 once that has numbers.
Of two files that each add another column, the second is refused as a renaming.

**Cause.** The fixes of lak4 and lak10 infer types as `CREATE` does, and a view records the provisional `text` as a real type.

**Fixed.** An ambiguous new column joins the table without a type. With the fix of lak22, it fails only the scans that use it.

**The view.** Among the columns that it reads, a view now records such a column as `Null`, as it does an empty one of Parquet. Once one has got a type, the view's texts may
change theirs, and so may those of views above it. If a real text below has changed too, it is 42804 as before. Marking the view's own columns was rejected, since each
would have to be traced through aggregates and unions. A view that treats the column as text, as by `upper`, fails as the same query would.

**The two files.** A column that the table's first file lacks is marked as added. A file that lacks it and has an unknown one fails only the queries that use it or `*`. The unknown one does not join the table.

**Cost.** Files that each add another column can be read whole only with both declared. Format: one more note in a column's metadata.
Views and columns that were recorded before lack the marks, and fail as they did until they are made again.

**Test.** `test_lak20_…` in `tests/lake/test_csv.py`.

**Second try.** The first fix took such a file's column for a new one. A reader predicted, and a run confirmed, that `sum(toll)` then left out in silence
the files that had renamed it `toll_eur`, where it had been 22P04. Nothing tells that from two added columns: a likeness of names would miss `fee`.
So the refusal is back for that column's readers. The views held.
