# f43: a column that changed its capitals was half NULL

**How it showed.** One Parquet file had `toll` = 5 and another `Toll` = 7. The table got both columns, and `sum(toll)` was 5.

**Options.** Matching without regard to capitals, as Spark and DuckDB do, would give 12. But a name is looked up in
many places (growth, zone maps, statistics, the scan), each of which would have to agree, and one that was missed would skip
the file silently. A scan also sees only its own columns, and could not tell `toll` from a real second column `Toll`.
It was not built. A refusal needs two places, and is what CSV does.

**Fix.** `Renamed::find` looks, at any depth, for a column that a file lacks beside one that differs only in capitals. The
coordinator calls it for the footers that it reads, and a worker for the others. The error is 42804. Declaring both spellings
says that they are two columns.

**Test.** `test_f43_…` in `tests/lake/test_renamed_columns.py`.

**Cost.** A table over such files no longer answers until it is declared. Files with the table's own flat columns cost one
comparison of the names.

**Second try.** A file in other capitals that came later was refused by `sum`, `count`, `max`, a filter, `IS NULL` and a top-N, with inferred and with declared columns. Folders in other capitals read as before. A file with `x` beside one with both `x` and `X` is refused too, until both are declared. `toll` and `toll ` with a space are still two columns.

**The remainder.** `sum(toll)` was 5 for 12 beside `toll `. Names now also count as one if they differ in blanks or a byte order mark at their ends, or in a
blank for an underscore. Ignoring all punctuation was rejected, since `id` and `_id` are often two columns. A column that got a wholly new name cannot be told
from one that was dropped beside one that was added. `test_f43_blanks_in_a_name_hide_no_values` shows it.
