# n25: a Flight SQL query of four million row groups fails with 58030, if there are two coordinators

**Found by** a review of the design at scale.

**Cause.** A query that can be taken over writes all its tables' metadata into its journal (`driver/origin.rs`).

**Open.** No fix was tried, and it has no test, since a table of that size is too slow to make. The journal would have to name a revision in place of the files.
