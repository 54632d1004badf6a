# a22: a pivot could be logged with a count from the start of its query

**Showed.** Seed 9200139 of the simulator failed the check against thrash. A join changed sides twice, and both rows of the log named the
same table's size. The judge is unchanged.

**Cause.** A reorder can change the estimates enough to call for a second review at once. With no count between the two, that review named
the query's greatest surprise, however old, and not the count that had just caused the reorder.

**Fix.** It names the greatest count that the last review rested on. No decision changes.

**Test.** `a22_…` in `crates/simulator/src/tests.rs`. **Cost.** None.
