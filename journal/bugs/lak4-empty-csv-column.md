# lak4: numbers in a CSV column that had been empty were text

**Found by.** An independent test of files, buckets and Iceberg.

**How it showed.** `max(toll)` of 9 and 100 was 9.

**Cause.** A column without a value was inferred as text for good.

**Fix.** It is marked as untyped, and gets its type from the first new file that has values, as a Parquet column does. Numbers or dates that lie beyond
what was surveyed are 22P02. Giving it no type at all was rejected, since a rare remark late in a long file would then fail the query.

**Cost.** A query that names such a column has new files surveyed first.

**Test.** `test_lak4_…` in `tests/lake/test_csv.py`.

**Second try.** It found lak20 and lak22. Seen once: a column whose first value is `n/a` stays text for good.

**The remainder.** Any word settled the type, in `CREATE` too. Now placeholders such as `n/a`, `NULL`, `-` and `NaN` leave it open. And a type was told from the new
files alone, so a 9 after a `NaN` made a `bigint` that no query could read. Now earlier files are surveyed with them, and the outcome is that of a `CREATE`: a float after `NaN`,
and 22P02 for numbers beside `n/a`, in the queries that use the column. Leaving every column of one word open was rejected: constant columns are common, and each would have all new files surveyed.

**Its cost.** A second survey, of up to 64 MiB, when new files would give a column its type.

**Its second try.** `None`, `Unknown`, `None`, `4` had been text, and was refused. So was a number after `#general` or an emoji, which had counted as placeholders.
Now only punctuation and what programs write are sure marks. Plain words such as `Unknown` still leave the type open, but several that outnumber the values are categories, as before.
