# ops5: a worker of a restored copy joined the original cluster

**Found by** an independent test of the operator's tools.

**How it showed.** A backup was restored and started within 4 s. Its worker became active in the original cluster too.

**Cause.** The backup kept the coordinators' leases. The trial's coordinator took them for its peers, and introduced its workers to them.

**Fix.** A coordinator that starts on a copy of a catalog marks all others in it as gone. That also covers a file or a dump that was copied by hand,
which the first fix, in `backup`, did not.

**Cost.** None.

**Tests.** `ops5_…` in `crates/catalog/src/manifests/tests.rs`.
