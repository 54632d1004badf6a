# n50: one 53100 whose plan was not inspected (unexplained)

**How it showed.** One read of 1,288 statements filled 1.8 of a worker's 2 GiB of disk, with `adaptive` and `file_statistics` off.

**Found by** [a check of the promises](../promise-check-runs.md), in its note 8.

**Cause.** Likely that of its note 6: false statistics joined a large table to itself first, and the session had turned off what mends such a plan.

**Test.** None, since the plan was not kept. The error was explicit, and no other query failed.
