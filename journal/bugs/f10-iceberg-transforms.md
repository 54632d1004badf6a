# f10: Iceberg's partition transforms ruled out rows that pass

**How it showed.** Constants before 1970 or far ahead, and the least integers under `truncate`, lost rows or
panicked.

**Cause.** The crate projects those wrongly, and a writer that truncates the least integers wraps around.

**Fix.** A column that partitions by time is compared only with constants from 1970 to 9999. `<` on a
truncated integer also admits the partitions to which a writer may have wrapped.

**Test.** `test_f10_…` in `tests/bugs/`.

**Cost.** Other constants rule out no files of such a column.

**Second try.** 350 random conditions around 1970, under `hour`, `day`, `month`, `year` and `identity`, agreed
with a stored copy.

**Third try.** 2,170 conditions on nine types under 32 partitionings, with extreme values and in a zone with a half
hour, agreed with a stored copy.
