# rec13: an old owner that woke overwrote a finished query's profile

**Found by** an independent test of clients under load and faults.

**How it showed.** The steps of a query of 0.73 s summed to 0.09 s.

**Cause.** Profiles were the one record that no term fenced.

**Fix.** A profile replaces another only while its term is the query's last, and not if another coordinator has failed the query meanwhile. The old owner also shows the saved profile, and not the one in its memory.

**Cost.** One lookup by key for each profile that is replaced, or read from memory.

**Tests.** `rec13_…` in `crates/catalog/src/history/tests.rs`.
