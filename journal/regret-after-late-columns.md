# Regret after late columns

## The problem

Regret had not been measured since late columns, narrow rows and slices on demand. The machine had a load of 30 to 120 on 32 cores, so
the benchmark got `--processor-time`. On four workers of one core, with one run each and two more of every ratio above 1.3, the
same plan differed by up to 1.35 from itself. So the bytes are the firmer figure.

| Suite, scale | Worst regret before | That query: MB moved with true statistics, and under the lie | Afterwards |
|---|---|---|---|
| TPC-DS, 1 | 7.28 | 72: 44, 616 | The same bytes |
| `wide`, 3 | 2.68 | 01: 49, 2,062 | 1.36, with the same bytes |
| `nulls`, 3 | 2.57 | 05: 105, 419 | 1.25 |
| `clicks`, 3 | 2.02 | 07: none, but all columns were decoded | 1.28 |
| Freight, 10 | 1.78 | 26: 360, 614 | **1.42**: 26 moves 468 MB |
| `keys`, 3 | 1.70 | 02: 336, 912 | 1.15 |
| TPC-H, 3 | 1.51 | 10: 67, 129 | **1.31**, with 112 MB |
| `groups`, 3 | 1.26 | | Not run again |

Afterwards only the queries that had missed were run again, and of TPC-DS only seven, for their bytes. Its 4 still moves 157 MB against 60.
Music was not measured: at scale 3 its referee took 100 GB and was killed.

## One cause: a choice that was never made again

Late columns were chosen in plan version 1. A catalog that was too small lost the fetch, and one that was too large got a fetch for all
rows of a table. True statistics were no protection: freight 20 expects 32 survivors and has 459,745. With the broadcast limit of a large
cluster their positions could not be sent, and the whole table was shuffled, 422 MB against 18.

| Option | Outcome |
|---|---|
| Choose only after the samples | Not built. `EXPLAIN` and the reference run would have no fetch, and every fetch would be a pivot. |
| Let the search for an order place the fetch | It already did, as for any join, but it cannot remove one. It joined a table to itself. |
| Take back what no longer pays | Not enough, by reasoning: a fetch pays most in a bad order, which is about to change. |
| **Take back, order, then add again** | Chosen, in `late_columns/review.rs`. Before any work, every fetch among joins is taken back first. |

**Cost.** A query whose samples surprise it can log two pivots that cancel out. With `file_statistics = off`, an `ORDER BY … LIMIT` of one table
now waits for a sample. A fetch is not added after work has begun, nor with both footers and samples off.

## The search did not know of runtime filters

On 512 machines `19_chain` shuffled 182 GB under false statistics, and 20 under true ones. Scale 30 on 32 processes repeats that, if the
broadcast limit shrinks with the data, to 440 KiB: 447 MB against 33. At scale 10 no limit did, since vehicles grow only with the root of the scale.

The disputed invoices are too many for a runtime filter. Those with a payment are few enough for a filter, but under the lie were
expected to be too wide for a broadcast. So to the search every order shuffled the scans whole, and it kept the first.
It now prices a shuffle by what a filter would leave (`order/filtering.rs`). `tests/test_plans_at_size.py` holds all five lies to 1.5 times the bytes.

A broadcast is still priced without its filter, so the plans of small clusters change little.

## Not done

The constants of `cost.rs` were not weighed again. By [the roofline](peers.md#cycles-a-row) a shuffle costs 2.6 times its price, a build about 6 and a
probe about 9, while a scan costs what it is priced at. None of the misses above came from that.
