# r10: relays ran on after their reader had been halted

**Showed.** By reading. A relay's slices have their places from the start, so `Ledger::retire` took them for committed.
They ran for nobody, and had lost inputs computed again, which for unrepeatable ones could end the query.

**Fix.** A stage's relays are retired with it. If one of its committed slices has to be computed again, they resume.

**Test.** `r10_…` in `crates/scheduler/src/ledger.rs`. The simulator covers the resuming. **Cost.** None.
