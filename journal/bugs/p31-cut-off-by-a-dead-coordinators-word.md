# p31: the only living coordinator took itself for cut off

**How it showed.** In the promise check, `blackout` with seed 5109, one coordinator was killed and 2 s later all workers.
A Flight SQL query at the other, which was well, failed with 55006 after a second. It should have waited for the workers.

**Cause.** `look_at` in `peers.rs` holds its own count of workers against the last that each other coordinator has announced.
A dead one counts for the 4 s of its lease, and 2 s of having fewer are enough to let all queries go.

**Tests.** `test_p31_…` in `tests/bugs/test_admitted.py`.

**Fix.** Only news that was written at least a second after this coordinator began to lack its workers counts.

**Cost.** A coordinator that really is cut off may notice up to a second later.
