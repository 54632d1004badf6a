# How to time a ratio on a machine that drifts

**Decision.** All variants of a query run one after another, in a random order. Each state of the
catalog has a cluster of its own, and another build of the program is one more such cluster.

## The problem

Regret is a ratio of two times, with a limit of 1.5. The two need different statistics, and only
`ANALYZE` undoes a lie. It costs 53 processor-seconds on TPC-H at scale 10 and 17 on freight (the
workers' processor time after loading), which is more than a pass over the queries at that scale.

## The options

| Order of the runs | `ANALYZE`s, for five lies and three repeats | Between the two sides of a ratio |
|---|---|---|
| Each repeat goes through the lies, a pass over all queries for each | up to 18 | minutes |
| Each lie's passes in one block, the true passes between blocks (`3516e51`) | 5 | up to a quarter of an hour |
| A cluster for each lie, a query's variants in turns (`202cdfb`) | 6 | seconds |

The first was there, and would have spent about twelve minutes of each four-core cluster on
`ANALYZE` at scale 30. I took the second, guessing that a machine with nothing else on it keeps its
speed. It does not. With eight clusters on cores of their own, TPC-H 1 took 4,918 ms with true
statistics and 3,501 ms under `mix_2`. It has no join, so no lie can change it. The last blocks ran
when some neighbours had finished, and virtual cores probably share real ones. The median regret came
out as 0.91, which says that lies help.

With the third, at scale 20, the medians are 0.99 to 1.06, and TPC-H 1 stays between 2,957 and
3,442 ms. It also shows two freight joins above 1.5, where the second showed none. The commit and the
scale differ too, so the order may not be the only cause.

The price of the third is memory: an idle worker keeps freed memory for a minute, and there are six
times as many.

## Ratios near their aim

The worst of ten medians of three, over the better of two more, is pushed up by noise. Seven repeats of
everything would take over twice as long. So `--closer-look 4` runs only both sides of a regret above 1.3
or an overhead above 3% four times more: 12 of the 30 freight joins, and 6 of TPC-H's 22.

That could be a way to retry until a query passes. So the number is fixed, the thresholds lie below the
aims, no run is dropped, and both figures are printed. It has moved the verdict both ways. At `9975e28`
the worst freight regret fell from 1.56 to 1.40, and at `27485e2` it rose from 1.46 to 1.57. TPC-H 13's
overhead of 38% vanished.

## The load benchmark

- **Arrivals are planned beforehand**, and a query's time counts from its plan. A stalled client
  cannot hide a stall. The report says how late the client itself was: 5 ms at p99.
- **Answers wait in libpq's buffer** until the traffic is over. One export has two million rows, and
  decoding it in Python would hold up every other client.
- **Each template gets its exact share** of the draw. By chance, a third of all draws of 1,000 would
  lack the export, which has a weight of one in 1,000.
- **Throughput counts until the last answer.** Counted only while queries arrive, a scheduler would
  gain by putting the heavy ones off.
- **Seed 2 seemed to hang**, printing nothing in five minutes. Timestamps showed that it was only long:
  65 s for DuckDB's answers, 90 s to time each query alone, and two rounds to find the capacity.
