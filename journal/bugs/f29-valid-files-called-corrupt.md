# f29: two valid files were called corrupt

**How it showed.** `dict-page-offset-zero` and `nation.dict-malformed` of apache/parquet-testing gave `XX001`,
and pyarrow reads both.

**Cause.** Dremio put a list of its own under the id that the format later gave to a number. Early parquet-mr
left a dictionary's header out of its chunk's size.

**Fix.** A footer that does not decode is tried again with that list under an unknown id. A chunk of that
early writer reaches to the next one, if that is at most 100 bytes further. Both files now give pyarrow's
rows.

**Test.** `test_f29_…` in `tests/bugs/`.

**Cost.** None.

**Second try.** fastparquet with `has_nulls='infer'` writes a boolean for whether a column is optional. pyarrow read
such files, and we called them corrupt. The field is now mended too.
