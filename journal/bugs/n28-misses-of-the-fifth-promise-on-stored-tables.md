# n28: the fifth promise was missed on stored tables (does not show)

**How it showed.** Freight 30, TPC-H 18 and freight 23 took 2.17, 1.74 and 1.59 times as long under false statistics, on [code that was never released](../unreleased-work.md).

**Found by** that code's benchmarks.

**Tried.** On `a7c335f5` [none of 312 cases missed](../cost-since-3936fd77.md#regret-on-stored-tables). Nothing was changed for it.
Queries of about 0.1 s come closest, and noise can take one past 1.5.

**Test.** None, since it is a matter of time. a24 has the known miss.
