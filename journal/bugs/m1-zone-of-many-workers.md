# m1: a write failed when a zone of more than 16 workers was lost

**How it showed.** 53000 after about 17 s, with a whole zone of workers left.

**Cause.** A writer asked the lost zone's disks first, one by one, and gave up after 16.

**Fix.** As for p3. A writer stops asking after two failures, and leaves the missing copies to the coordinator, which
asks only disks that serve. Full disks are no longer counted against either.

**Tests.** `test_m1_…`.

**Cost.** As for p3.

**Second try.** A write outlived a paused zone of 18 workers, in 6 s. With that zone full instead, two writes succeeded at once.
