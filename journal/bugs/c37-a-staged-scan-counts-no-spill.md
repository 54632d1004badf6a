# c37: a staged scan left `bytes_spilled` at 0

**How it showed.** A scan of 60 texts on 192 MiB goes through a spill file, as c31 made it, and `system.queries` showed 0 bytes
spilled. The answer was right.

**Cause.** The total added up the metrics that each operator chose to keep, and `scan/staged.rs` kept none.

**Fix.** Bytes are counted where they are written to a spill file (`operators/src/disk.rs`), so no operator can leave them out.
The metrics that were handed from operator to operator for this are gone.

**Test.** `test_c37_…` in `tests/bugs/test_budgets.py`.

**Cost.** One atomic addition for each write. The figure is now of bytes on disk, so it differs a little from the old one.

**Second try.** A window, a `count(DISTINCT)` and a `mode` that spill showed bytes, and a small query none.
