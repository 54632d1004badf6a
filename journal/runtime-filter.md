# The runtime filter's Bloom filter

A runtime filter tests every row of a large scan, so it pays only if a test costs much less than the
join's own lookup. Integers that lie close together get an exact bitmap. For the rest, two Bloom
filters were built, each with 16 bits a key. Parquet's was not tried.

16 million random 64-bit keys, of which 10% are present, hashing included, best of three in
processor time: `cargo bench -p pivotwell-operators --bench join -- filter`. The two ran side by side
on a heavily loaded machine, as in [join-table.md](join-table.md).

| Filter | 10,000 keys | 4 million keys | Rows passed |
|---|---|---|---|
| `fastbloom`, three hashes (`f13b91d`, "Time the join's benchmark by the processor") | 190 ms | 1,062 ms | 10.45% |
| Four bits in one word (`3030f39`, "Test a runtime filter's key with one load") | 134 ms | 382 ms | 10.48% |

The library's filter branches on each bit and may miss the cache for each. One word is a single load
with no branch, passes nearly the same rows, and is twenty lines. So we keep our own.

A filter that passes 90% of 32,768 rows rests for 524,288 and then tries again. It does not stop for
good, because in a clustered file it may drop nothing at first and everything later. These three
numbers are judgment, not measurement.
