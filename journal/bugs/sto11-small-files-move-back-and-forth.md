# sto11: small files moved back and forth between disks

**Found by** a test of takeovers in the [unreleased work](../unreleased-work.md), whose fix this is.

**How it showed.** A disk was emptied while rows were inserted and a query kept all old copies. In the model of that, one file was relisted five times with the first seed. Each relisting is a commit.

**Cause.** A copy that was still there was listed again whenever its disk had one file less than the fullest holder, with no margin. A transfer that had arrived counted twice, and one that had ended did not count until its file's turn.

**Fix.** Moves and relistings share one rule: one disk must be 15% from the mean, and the two must differ by 7% of it. No copy is listed for balance while its transfer is underway, and the largest files
are listed first. A disk may now give files once it is 15% above the emptiest, not 30%. Without that, disks stayed uneven after years of repairs.

**Cost.** A disk that comes back with its old copies takes back its share only to within 15% of the mean, as a new one does. Each round sorts its files.

**Tests.** `sto11_…` in `crates/replication/src/tests/small_files.rs`.
