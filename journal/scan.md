# The scan

A slice is a range of rows, a runtime filter arrives ready-made, and a file that changed must fail
by name. DataFusion's Parquet source can be bent to all three. The question was speed: it either
decodes every column and filters afterwards, or pushes the filter into the decoder, and each loses
where the other wins.

## Options

Milliseconds on one thread over TPC-H's `lineitem` at scale 1 (6 million rows, written by DuckDB
with Snappy), best of five. The machine was oversubscribed about twice: compare along a row, and
trust no difference under a fifth. The last column is from a second process that ran beside the
first.

| Rows that pass | DataFusion, filter after | DataFusion, pushdown | **Ours** | Ours, always deferring |
|---|---|---|---|---|
| 99% | 258 | 259 | **154** | 213 |
| 54% | 321 | 358 | **230** | 226 |
| 15% | 260 | 367 | **229** | 229 |
| 3.6%, two string filters | 394 | 377 | **259** | 340 |
| 1.9%, three columns filtered | 216 | 284 | **108** | 113 |
| 1.0% | 215 | 219 | **181** | 148 |
| 29 rows, all 16 columns | 638 | 245 | **181** | 195 |

```
export MALLOC_TRIM_THRESHOLD_=4000000000 MALLOC_MMAP_THRESHOLD_=33554432
cargo run --release --example scan -- DATA/tpch-1/lineitem/
```

The comparison was added in 035bf72 ("Time our scan against DataFusion's, with and without its
pushdown"), where the scan always deferred, and f112644 ("Defer a scan's late columns only when few
rows survive") is the other side. Check either out to run it.

## What we chose

The `parquet` crate's synchronous reader, on the compute thread, with two readers a row group: one
for the columns that filters read, and one for the rest. Unlike that reader's own row filter, this
never decodes a column twice. The first batch of each row group decides whether the second reader
keeps abreast or waits for the survivors.

## Wrong guesses

- **That deferring is free when many rows pass**, because the decoder then falls back on a mask.
  It does, but it goes on decoding until it has a full batch of *survivors*: at 3.6% that is over
  200,000 rows of every column at once. The threshold of one row in 64 was not tuned.
- **That `vec![0; n]` costs a `memset`.** jemalloc zeroes a large buffer by giving its pages back,
  and the read then faults on each. `perf record --call-graph dwarf` on four workers running Q1, Q6,
  Q9 and Q19 at scale 10 showed 8.4% of samples in faults under `pread`, and 5.1% in `madvise`.
  Reading into spare capacity (1f9a957) took the workers' CPU time for the four from 31.1 and
  28.6 s to 25.0 and 25.6 s, in alternating runs.

## What is left

Since this was written, [the common columns have a decoder of our own](operators.md).

Before that change, Snappy was 19% of all the workers' samples over TPC-H at scale 10, four times
the next symbol. In these files a column chunk is often a single page, so deferring saves decoding
but seldom decompression.

Parquet's bounds leave out NaN, which sorts above every number, so a float's maximum is never used
to skip rows.
