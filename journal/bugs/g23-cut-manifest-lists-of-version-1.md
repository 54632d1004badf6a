# g23: a cut manifest list still passed in a table of version 1, and after a commit with no summary

**How it showed.** In the second try at g20, every list was cut to each of its beginnings, after random commits. A table of
Iceberg's first version then had 10 of its 20 rows, or none, with no error. So had one whose last commit added a delete file and counted nothing.

**Cause.** The `iceberg` crate reads a list of version 1 by the old names of its counts, such as `added_data_files_count`. Writers
now use others, so it saw no counts, and a list without counts is held against nothing. And what a commit added was known only
from its summary.

**Fix.** The list's header is given the old names, which the crate takes in every version. Without a summary, the commit's own
manifests say what it added, and it cannot have emptied the list.

**Test.** `test_g23_…` in `tests/bugs/test_gaps.py`.

**Cost.** g20's cost now holds for version 1 too. A commit that empties a table, and says so neither in its summary nor in a manifest, is refused.
