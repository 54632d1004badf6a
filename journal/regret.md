# Where a lie outlived the counts

## The problem

Eleven queries missed a regret of 1.5, and we had tuned on every schema that we measured. So we wrote
[30 joins over a music service](../benchmarks/music), with sparse, textual and composite keys, and
added two catalogs that no `ALTER TABLE` makes: none at all, and one analyzed when the files had a
hundredth or a thousandth of their rows.

The machine had a load of 50 to 160 on 32 cores, and the same plan took up to twice the processor
time from one run to the next. So we compared plans: `EXPLAIN ANALYZE` under each lie against the same
with true statistics, on four workers of one core, with `file_statistics = off`. The figures below
are from those plans, at scale 10 and for TPC-DS at scale 1. [The benchmarks](earlier-benchmarks.md) have times.

## Causes

| Cause | Seen in | Now |
|---|---|---|
| In a catalog that is too small, a reference looks like a key. The join graph knew that, and runtime filters did not. | Music 26 expected a filter of all users to leave a tenth of the plays, and shuffled 643 MiB instead of 130. | One rule for both, bounded by what the scouts sampled (`facts/domain.rs`). |
| A table that has really grown has also left its known ranges. | Music 14 sent no filter to the plays, and shuffled 301 MiB. | The scouts' spans overrule the catalog's. |
| Nothing tells how many rows a few keys have, and a shuffle is final. | Freight 20 expected 28 rows and had 459,745. | A *trial* counts what the filters leave, and a dear build side waits for it to be weighed. |
| A year is a small part of a calendar. | TPC-DS 67 expected 14,385 sales, had 553,970, and broadcast them. | A key is confined to the span that was seen. |
| An aggregate with few groups looks like a build side, which runs first and so in full. | Music 15 shuffled 204 MiB or 0.2, on a tie. | The search counts what a filter would spare it (`order/sparing.rs`). |
| An estimate cannot fall below one row, so one of a billionth "came true" with two. | TPC-H 7 under `mix_1` went on with a join that it expected to make 4.8 billion rows. | A join whose own estimate has grown by the threshold asks for a new plan. |
| The first slices of an ordered table are no sample of it. | Music 3 saw no match in 294,912 rows, reordered, and shuffled 617 MiB. | Too few matches are believed only from a spread sample. |
| `LEFT JOIN … IS NULL` was estimated from the column's own NULLs. | TPC-DS 78 expected 88 rows and had 498,746. | Such a condition keeps at least 30%. |

## Choices

**A trial, or small first slices?** Small first slices would waste nothing, but they report after the
strategy is chosen, and a side that was given up as a broadcast never comes back. Sending a sample of
the probe side's keys with every build would need no round, but cannot see filters that are correlated.
Both were weighed on paper. The trial is the scout that we had, and is skipped for short scans.

**A fixed price for a build side that is itself a join** was meant to stop small-looking results from
being built on. It was in `39bc092`, and `8bbe070` took it out: TPC-DS 25, 45, 54 and 83 did more work
with it, since ties now went to whole dimensions. The underestimate had to be mended instead.

**Filters right below their own broadcast.** Testing a key costs nearly what looking it up does. The
same build, with a dropped row priced at 2.5 ns and at 12, least processor time of five to seven runs
in turns on the busy machine:

| Query | 2.5 ns: fewer filters | 12 ns |
|---|---|---|
| Freight 27 | **369 ms** | 515 ms |
| Music 1 | **1,235 ms** | 1,476 ms |
| Music 20 | **1,996 ms** | 2,120 ms |
| TPC-H 3 | 2,358 ms | **2,177 ms** |
| TPC-H 10 | 3,503 ms | **3,346 ms** |

We keep 2.5. That filter was why freight 27 lost to its plan without adaptation. Keys that are not
worth sending still rule out row groups by their span, which costs a worker nothing.

**Sketches** were 6% of freight 15 in `perf`. An exchange now sketches only the keys of joins about
which something is left to decide, so the probe side of a last shuffle sketches none.

## Wrong guesses

- A right estimate for calendars can only help. Like [the earlier rule](join-order.md#calendars), ours made
  some queries worse, and this time the plans showed why: a year is more than 40% of two years, so the right
  estimate refused a filter that the wrong one had sent. A range of keys is now sent up to 80%.
- A trial that found no row was believed. Eight places in a table ordered by day had missed every
  Sunday: 153 rows expected, 2.9 million found. No row now means only that the old estimate stands.
- TPC-DS 59, the worst miss at 2.09, ran the very same plan under the lie at scale 1. That figure
  was probably drift.

## What is left

TPC-DS 22 and 67 take about twice the processor time of the plan without adaptation, under any
catalog. That plan builds on millions of rows by mistake, and so happens to hand the `ROLLUP` its rows
item by item, which lets the partial aggregate shrink them: to 4 MiB in 22, against our 82. The cost
model knows nothing of the order of rows.

Plans that the model prices alike are still chosen by small differences in the estimates. Under some
catalogs, freight 26 broadcast 474 MiB where it otherwise moves 388 in all.
