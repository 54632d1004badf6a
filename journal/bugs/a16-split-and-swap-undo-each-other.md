# a16: split_skew and swap_sides undid each other

**Showed.** In seed 6026259 of the simulator, versions 15 to 33 were these two in turn, with no work between
them.

**Cause.** The parts of a split anti join were estimated at several times the whole, and `drift` took that for
news. The review put the parts together the way round of the flipped hot one, and so found a swap to make.

**Fix.** What a split adds to the estimates is added to what was believed, too. Parts are put together the way
round of the cold one, which is how the whole was.

**Test.** `a16_…` in `crates/simulator/src/tests.rs`.

**Cost.** None.

**Left.** The 80,000 seeds from 6,000,000 passed after this. In a run of the seeds from 8,000,000, stopped early,
8019398, 8037629, 8059201 and 8122922 failed the checks against thrash. They are a17.

**Second try.** 112,000 new seeds of the simulator. One failed a check against thrash: [a22](a22-a-pivot-logged-with-an-old-count.md).
