# f33, L22: Iceberg data that lay apart from its log was read with its deleted rows

**How it showed.** An Iceberg table with `write.data.path` was overwritten. A Parquet table over that folder had both the
old row and the new.

**Cause.** A managed folder was known by a log in it or above it, and this one has none.

**Fix.** The names that Iceberg's writers give their files tell it too, as DuckLake's do: two numbers and a UUID, or
Trino's id of a query and a UUID. Such a folder is refused with `42809`. One file that is named alone is read.

**Test.** `test_f33_…` in `tests/bugs/test_limits.py` and `test_files.py`.

**Cost.** Copies of such files must be renamed before they are read as a folder.

**Not used.** Field ids and the note `iceberg.schema` in a footer. pyarrow keeps both in a file that it derives, so plain
exports would be refused. A file that `add_files` took over keeps its own name, and nothing in it or near it tells of the table.

**Second try.** Nine names as Spark, Hive, pyarrow and scripts give them, each with a UUID, were still read. Two of
Iceberg's were refused.
