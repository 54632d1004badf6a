# a19, L1: the listed misses of the fifth promise

**How it showed.** [The benchmarks](../earlier-benchmarks.md#regret) have 2.13 for TPC-DS 67, up to 1.77 for triangles without
statistics, and 3.09 and 2.07 for TPC-H 17 and 20 with neither samples nor footers. Those are regrets against the best plan known.
The promise compares a query under false statistics with the same query under true ones.

**Triangles were a real miss.** On tables that were never analyzed, they took 1.3 to 4.6 times the processor time that they took after `ANALYZE`.

- **Cause.** The samples did show that keys repeat all round the cycle. But a key was given the most values that its sample
  allows, so the paths of two edges were expected to be a seventieth of what they were. Nor did finding a cycle ask for a new plan.
- **Fix.** A path through such a cycle is weighed with the fewest values that the samples allow, and the last sample has the plan
  reconsidered if it reveals one. Nine triangles then took 0.96 to 1.3 times the processor time, in single runs on a busy machine.
- **Test.** `test_a19_…` in `tests/bugs/test_pivots.py` counts the joins' rows. Seed 2014 made 4.8 times as many before the fix. Seed 2028
  was sometimes saved by a pivot in mid-run.
- **Cost.** One more look at the joins after the samples. Only a cycle of many-to-many joins can get another plan.

**TPC-DS 67 is no miss.** In `journal/results/tpcds-3-regret.csv` it takes 972 ms with true statistics, and 980 to 1,122 under ten lies:
1.15 at worst. The 2.13 is against the plan that does not adapt, which [has its rows in a lucky order](../regret.md). `test_a19_…` in
`tests/bugs/test_admitted.py` made that comparison. It now holds every lie against the truth, and runs with `-m long`.

**Nor are TPC-H 17 and 20.** Their figures compare a run with `sampling` and `file_statistics` off to one with both on. With both off on
both sides, at scale 10, tables that were said to be 1,000 times too small or too large cost 0.84 to 1.18 times the processor time.

**Review of the replaced test.** It has the same bound, five lies for one, and the comparison that promise A9 words. It was looser in that it no longer
compared with `adaptive = off`, which is the part that failed. That comparison is back, unchanged, as the test of [a31](a31-a-rollup-in-a-lucky-order.md).

The long test of 67 has since passed once, on a busy machine. Earlier tries were stopped before their end.

**The triangle came back with joins in place.** They made the first plan of seed 2014 a chain, which is the shape of an intersection.
The search priced every such chain as an intersection, the running plan too, so a real one seemed to save nothing, and 131 million paths were made.
The running plan is now priced as an intersection only if it is one, and becoming one counts as a change even in the same order.
