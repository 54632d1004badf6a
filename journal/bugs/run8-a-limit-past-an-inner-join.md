# run8: a `LIMIT` did not end an endless recursion that was inner-joined to a large table

**Found by** a search for other cases of [n16](n16-a-limit-did-not-end-a-recursion.md).

**Showed.** `SELECT n FROM r JOIN large ON id = n LIMIT 3` ran until it was cancelled, if `r` was endless and `large` had 200,000 rows. So did `n IN (SELECT id FROM large)`, and `lead(n) OVER ()`.

**Cause.** The join builds on the recursion or shuffles it, and both wait for its end. So does a window.

**Fix.** `planner/src/later_rounds.rs` suspends such a recursion after 16 rounds, and its joins see it end there. If they yield too few rows, it goes on to 64, 256 and so on,
below fresh copies of them. A side that could differ between two copies is computed once and shared. A recursion that probes a broadcast is not suspended, since its limit already ends it.

A window that looks `k` rows ahead gets `k` more rows. It numbers them, and keeps the first by that number, because the rows of a round tie.

**Not chosen.** Joining each round by itself reads the large table once a round. Forcing a broadcast fails where the table does not fit.

**Cost.** Under a `LIMIT` that is not reached, a recursion of 1,000 rounds reads the other side four times, and not once. One of fewer than 16 rounds reads it once. A side with a window, a limit
or a volatile call is stored whole, and so gets no runtime filter.

**Left.** An endless recursion that is read twice, or through `DISTINCT`, still runs until it fails with 54000. The manual does not promise those.

**Tests.** `test_run8_…` in `tests/test_early_limits.py`.

**Second try,** by an independent test. Its own cases held. It found [run16](run16-a-limit-beside-an-unequal-correlation.md).
