# a27: a join changed sides twice for the same count

**How it showed.** In seeds 6001564, 6041821, 6043874, 6031301 and 6060504 of the simulator, two swaps of one join were logged with the same
estimate and the same count. The judge had come to pass that if the reasons named different exchanges or tables.

**Found by** its fixer, on [taking that excuse away](../suspicions/recovery.md#the-simulators-judges-read-again).

**Cause.** The same rows can be counted under two names, as when an exchange is given up and written again. Or two tables have one size and one lie.

**Fix.** A join remembers the figures on which it has changed sides, and does not change sides for them again.

**Test.** `a27_…` in `crates/simulator/src/tests.rs`.

**Cost.** With samples and footers both off, a second table with exactly the rows, the bytes and the lie of the first does not turn their join
back. The next count that differs can.

**Second try.** In [the runs against a28](a28-starting-over-renewed-the-allowance.md), which had tables of equal size, no join changed sides twice for the same
figures and reason between two starts.
