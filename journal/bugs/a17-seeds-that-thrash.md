# a17: four seeds of the simulator failed its checks against thrash

**Showed.** Seeds 8019398, 8037629, 8059201 and 8122922. The judge was right about all four, and is unchanged.

**Cause.** In the first two, `pivot_chaos` turned a join back into a broadcast for nothing, where a count would have had
to pay. In the others, the expected size of an exchange under a `LIMIT` was never brought up to date. So a table's size
was news once when it was counted and again when that exchange sealed, and the sides changed places twice.

**Fix.** Chaos pays for a second change of strategy on one build side. A review corrects such an exchange like any other.

**Test.** `a17_no_join_thrashes`, now with all four seeds. **Cost.** None.

**Second try.** 112,000 new seeds of the simulator. One failed a check against thrash: [a22](a22-a-pivot-logged-with-an-old-count.md).
