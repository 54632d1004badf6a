# a28: a query that started over could pass the bound on changes

**How it showed.** In seeds 6009377, 6024288 and 6032365 of the simulator, a join made more changes than its query's work had earned, by
[the documented bound](../../docs/design.md). The judge had forgotten all that came before a start over.

**Found by** its fixer, on [making the judge remember](../suspicions/recovery.md#the-simulators-judges-read-again).

**Cause.** A start over forgot what each join had spent, but kept what the work had earned. So it gave all the changes again, up to seven times.

**Fix.** What was spent stays spent. Only the sides are forgotten, since the plan is that of version 1 again.

**Test.** `a28_…` in `crates/simulator/src/tests.rs`.

**Cost.** A join that had spent all its changes keeps its first plan until the work has grown by √2 and another count has come.

**Second try.** 187 random joins of 2 to 40 tables over a volatile filter, on real clusters, under lies and `pivot_chaos`, with all workers killed up to
three times. They started over 88 times and made 4,753 pivots, at most 14 of one join. Every answer was right, and no log had a gap.
