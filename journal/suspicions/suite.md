# The suite: what had only been suspected

| Suspicion | Verdict |
|---|---|
| Without `nft` the tests of the network skip, and the suite stays green. | True. They now fail, unless `PIVOTWELL_TEST_NETWORK=skip` is set. |
| Tests that assert `slices_kept`, `attempts_retried` or that faults hit may fail by chance. | True of three, on a loaded machine. Each now makes sure of the worker that it strikes: t8, t9 and t10. |
| `scratch-postgres` can print a port on which nothing listens. | True, and mended with t4. |
