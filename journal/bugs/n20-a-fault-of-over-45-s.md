# n20: a fault of over 45 s ends a statement in an error (open: it cannot be known)

**How it shows.** With every holder of a file away for 45 s, a query fails with 58030. With the catalog's database away, it is 57P03.

**Found by** a review of what the docs and the journal admit.

**Cause.** Each such wait has an end.

**Why it stays.** A node that is away for a minute and one that is gone for good send the same: nothing. Two promises then conflict, "never a retry"
and "never a hang", and any limit breaks the first for a fault that is a second longer. Nothing is lost, and the error names what is missing.

**Since then** the wait for workers is `--reboot-wait-seconds`, ten minutes by default, and the wait for the catalog ends only with the query's own limit.

**Tests.** `test_n20_…` in `tests/bugs/test_open_limits.py`. An absence of 90 s passes, and is expected to fail with the wait set to 45 s.
