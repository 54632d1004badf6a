# a24, L2: with a worker paused, a short query can miss the fifth promise (open)

**How it showed.** In [the whole run of `benchmarks.misestimates`](../earlier-benchmarks.md#regret-after-the-correctness-fixes), 15 of 180 queries were above 1.5 with a
worker paused, and three of them again on another seed: TPC-DS 18 (3.07), 30 (1.53) and 40 (1.76). All take 0.1 to 0.35 s. With no fault, or
with a kill, none was.

**Found by** that run.

**Cause.** No wrong plan: under both lies the three queries shuffle what they do with true statistics, 40 within 8%. There are two causes.

- A pause costs nothing, or about 0.75 s if the worker has or gets something of the query. The median of five runs falls on one side or the other.
  In 40 runs of each query at the same workers and moments, the lies' means were 0.9 to 1.4 times the truth's. And true statistics against true
  statistics gave medians of five that were up to 2.9 apart.
- A table whose size was false is sampled, since its keys' statistics are in doubt too. That is about 30 ms of processor time in TPC-DS 40, as much
  as the rest of the query.

**Test.** `test_a24_…` in `tests/bugs/test_admitted.py`, with `-m long`. It is expected to fail, though chance can let it pass.

**Tried.** Two ways to make a pause cheaper, with 40 runs for each catalog, on a machine with a load of 110 on 32 cores.

| | Runs that the pause cost over 0.5 s, of 160: TPC-DS 40, 18 | Medians of five above 1.5 under a lie, of 16: 40, 18 |
|---|---|---|
| As it is | 43, 69 | 7, 2 |
| Any cheap slice is raced after 60 ms, also before its stage has a commit | 19, 68 | 10, 4 |
| That, and a silent worker is given up after 150 ms | 0, 1 | 12, 0 |

Neither was kept. A race does not help where the paused worker holds an output. The shorter wait mends 18, but not 40, where the samples then decide.
And it makes a fault of any stall of three heartbeats, of which two can [end a query](p18-random-rows-lost-twice.md).
