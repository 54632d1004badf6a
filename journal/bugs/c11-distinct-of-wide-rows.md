# c11: `DISTINCT` of forty texts failed, and should spill

**Showed.** 120,000 rows of 1.3 kB failed with 53200 on 256 MiB.

**Cause.** Reading spilled runs back takes a batch of each. Batches were made smaller after the allocator's
refusal, but not after the pool's.

**Fix.** An attempt that is refused though it is alone tries again with a sixteenth of the rows in a batch,
down to 32, before its query fails.

**Tests.** `test_c11_grouping_by_forty_short_texts_spills`.

**Cost.** A query that cannot fit is tried up to twice more.

**Second try.** On 192 MiB, `UNION`, `GROUP BY`, `DISTINCT ON`, a window, a full join and `count(DISTINCT)` over the
same 40 texts ran. `INTERSECT ALL` and grouping sets failed: that is c26.
