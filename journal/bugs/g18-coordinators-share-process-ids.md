# g18: two live coordinators could share process ids

**How it showed.** Found by reading. After 2,048 starts, a signal for one session would also reach another
user's, at the other coordinator.

**Cause.** A process id holds the coordinator's id modulo 2,048, and ids only counted up.

**Fix.** A coordinator that joins passes over ids that equal, modulo 2,048, that of one which has not left.

**Tests.** `g18_…` in `crates/catalog/src/ownership/tests.rs`.

**Cost.** None.
