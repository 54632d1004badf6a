# n42: recomputing a lost holder's outputs took quadratic time

**Found by** a study of long queries under faults.

**Showed.** A shuffle of 770,000 slices lost one of eight holders, and recomputed 13 slices a second.

**Cause.** Each placement that reached the reader copied and sorted all lost outputs, also those that were already being recomputed. And each reopened slice walked
all running attempts and all pages.

**Fix.** An exchange lists its *unattended* outputs, which are lost and not yet reopened, and only those are walked. The ledger checks that list as an invariant.
A repeatable slice's readers are dealt with once, when its holder is lost.

**Cost.** One more set for each exchange.

**Test.** `n42_…` in `ledger/losses.rs`.
