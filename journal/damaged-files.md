# What stands between a damaged file and a worker?

A file with six bytes changed killed eight workers of eight, a page with a wrong checksum was read, and a
valid file from Go was called corrupt. Pages then reached a decoder by three ways: the library's reader,
our flat decoder over the library's pages, and our streaming of large pages.

The six bytes were the count of a page's strings. The library allocates for it at once, and a failed
allocation is no panic that `catch_unwind` could catch. Reading the library for every allocation showed
more of the kind: a dictionary's count, the row groups and children in a footer, and a page index's length.

| Option | Why not, or why |
|---|---|
| Turn on the library's `crc` feature | One line. It misses the streamed pages, and does nothing about counts. |
| Leave counts to the enforced budget | The worker lives, but the error is `53200` and not `XX001`, and the coordinator reads footers too. |
| Wrap the library's page reader | It shows neither a checksum nor a size before it has allocated, so each header would be parsed twice. |
| **One page reader of our own, under all three** | We already parsed headers to foresee memory. It verifies, bounds and decompresses in one place, with the codecs' own crates. The library still decodes values. |

A footer is walked as far as its row groups before the library sees it. Its rows must be borne out by
the file's total or by a column's count. We do not ask for both, since some writers get one wrong.

## Snappy that reaches far back

| Option | Why not, or why |
|---|---|
| Hold the whole page | It is streamed because that does not fit. |
| Always spill the history | Every large page would pay for what few writers do. |
| **Begin again at the first far copy, and spill from then on** | Other files pay nothing. |

## What else was silently wrong

We wrote one value of every type that `pyarrow`, Polars, pandas, DuckDB and Spark have, and looked.

| Found | Effect | Now |
|---|---|---|
| Parquet's `INTERVAL` | The library drops the months. | Decoded from its bytes |
| Spark's legacy calendar | `0001-01-01` was two days early. | Shifted, and its bounds ignored |
| A declared type, a CSV field, a partition's value | A third cast beside SQL's: 2.7 became 2. | The cast is planned as a query, so it cannot differ. |
| Arrow dictionaries of decimals, of booleans, or with 8-bit keys | "Corrupt" | Read as plain values |

## Which files are data

A list of extensions to read skipped `.c000` in silence. Looking inside each odd file would cost a
request a query, and would take a file with a damaged start for a note. So the list now names what is
skipped, and all else must be readable. A managed folder is told by the names that a listing shows anyway.

The fuzzer's last run is in [the log of runs](test-runs.md#other-long-runs). Without a checksum,
a changed value [within its bounds](bugs/f32-damage-without-a-checksum.md) is just another value, and nothing can tell.
