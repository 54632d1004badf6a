# n40: a node's key cannot be revoked, and `/metrics` needs no login (open: it needs features)

**How it shows.** Whoever has the nodes' key can act as a node until all are given new certificates. Whoever reaches the HTTP port reads the metrics.

**Found by** a review of what the docs and the journal admit.

**Why it stays.** Revocation needs a key for each node and a list that all of them learn. A login for the metrics would break every scraper that follows the docs.
Neither breaks a promise.

**Test.** `test_n40_…` in `tests/bugs/test_open_limits.py`, expected to fail.
