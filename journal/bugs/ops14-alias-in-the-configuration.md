# ops14: a worker passed over `worker-memory` at the top of its file

**How it showed.** The worker started with three quarters of the machine, and no warning.

**Found by** an independent test of the operator's tools.

**Cause.** Keys were matched with flags' own names only. This one is the worker's alias, and passed as a flag of `cluster`.

**Fix.** Aliases match too, so also `worker-slots` and `worker-disk`. If the top has both names, a command takes its own, as before. Both in one section are refused.

**Cost.** None.

**Tests.** `ops14_…` in `crates/pivotwell/src/configuration.rs`.
