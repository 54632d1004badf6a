# t5: the checker could not see a worker crash

**How it showed.** A run in which one worker crashed every two seconds broke no promise.

**Cause.** A worker restarts itself under its pid, and the checker asked only whether the pid lived. The kernel's peak of memory starts again too.

**Fix.** Every scenario counts the workers' own restarts, from their logs and from the peak that a restart hands on in the environment.
`nodes_recover` allows none unless the run had attacks, and `memory_budget` sees the earlier peak. The bystander complains of any restart
that was not ordered for wear.

**Test.** `test_t5_the_checker_sees_a_worker_that_crashes_unprovoked`.

**Cost.** None.
