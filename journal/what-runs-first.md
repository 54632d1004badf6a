# What runs first

## The problem

Under a false catalog, the first stages launched are the wrong ones. By the time their counts expose
the lie, a large table may be half written, and a runtime filter that would have emptied it comes too
late.

## Options

All three were built behind two settings in 9a3d65c, and the losers removed in 3bba287.

1. **All at once.** Launch both sides of every shuffle, and correct the plan from their commits.
2. **Hold back.** Run build sides first, by the catalog's estimates. Expensive work on a probe side waits.
3. **Scout, then hold back.** First race every doubtful scan on up to eight spread-out pieces of 16,384
   rows, storing nothing. Plan from those counts, and go on as in 2.

`python -m benchmarks.openings tpch 10` at 9a3d65c: the 22 queries on four workers of three cores, with
`file_statistics = off`, interleaved, the median of three runs each, every answer checked. The machine
had other work on it (a load of 20 to 35 on 32 cores), so the bytes are the firmer figure.

| Catalog | Opening | Total | Moved | Worst query, over the best of the three |
|---|---|---|---|---|
| true | all at once | 8.26 s | 5.47 GB | 3.33 (Q17) |
| true | hold back | **7.45 s** | 3.21 GB | 1.08 (Q16) |
| true | scout, then hold back | 7.61 s | 3.21 GB | 1.24 (Q22) |
| sizes inverted | all at once | 10.22 s | 7.70 GB | 3.29 (Q17) |
| sizes inverted | hold back | 10.19 s | 8.28 GB | 3.41 (Q17) |
| sizes inverted | scout, then hold back | **8.28 s** | 3.21 GB | 1.64 (Q13) |
| random, to 1,000,000x | all at once | 12.98 s | 16.30 GB | 3.80 (Q20) |
| random, to 1,000,000x | hold back | 13.06 s | 17.66 GB | 3.53 (Q20) |
| random, to 1,000,000x | scout, then hold back | **8.00 s** | 3.29 GB | 1.29 (Q07) |

## Why scouts

Holding back alone is the fastest when the catalog is right, by 2%, and no better than nothing when it
is wrong: it holds back the very side that should have gone first. With scouts the engine moves the same
bytes whatever the catalog says. They are skipped for queries without joins, for queries whose tables
are all small, and for unfiltered tables whose footers agree with the catalog.

## Wrong guesses

- We expected counts from running stages to be enough, since they arrive within one wave. They tell the
  size of the side that is running, but nothing about the side that waits, and the plan needs both.
- Scouts see scans only. Q18's `HAVING` keeps 624 of 15 million groups, and was guessed at a third, so
  under one lie the filter ran last and 2,280 MB moved instead of 423. A filter on groups is now hoped
  to be selective. That has it run first, and if the hope is vain its commits say so.
- A runtime filter was taken to pass the build side's share of the keys. On Zipf keys one passed
  459,745 rows where 28 were expected. Its true rate is now learned from the first commits.
- We extrapolated from whichever slices had committed. Those that prune to nothing end first, so a date
  filter that keeps 2.5 million rows was "on course for 0", twice, and the join was reordered for nothing:
  freight 29 had a regret of 2.14. The sample is now the first slices *launched* (d1c38eb).
- We gave a planned broadcast a 25% benefit of the doubt when its side sealed. That let the catalog's lie
  outlive the counts: freight 26 broadcast 1.9 million rows that it shuffles under true statistics, for a
  regret of 2.05. Nothing has been spent at that point, so there is now no margin (45cde11).
