# n52: the suite filled the disk

**Found by** CI, where twelve tests failed with "No space left on device".

**Cause.** pytest kept the folder of every test of its last three runs, 20 GB in all, beside 42 GB of old builds.

**Fix.** Only a failed test keeps its folder. `scripts/check-room` runs first, and says how much room a run needs.

**Cost.** The logs of a passed test are gone, unless pytest is given `-o tmp_path_retention_policy=all`.

**Tests.** `test_n52_only_a_failed_test_keeps_its_folder` and `test_n52_a_run_does_not_begin_without_room`.
