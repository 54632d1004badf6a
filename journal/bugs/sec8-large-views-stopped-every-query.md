# sec8: once all views passed 128 MiB, every query failed

**Found by** an independent test of rights and stress. After 17 views of 4 MB, `SELECT 1` failed with XX000 for everybody.

**Cause.** A sandbox was sent all views in one message after each change, and once more with every statement of a repeatable transaction.
It applied the bound that is meant for what a sandbox sends.

**Fix.** A sandbox asks for the views that its statement names, as of the moment at which it was sent the users, and keeps up to 4 MiB of them. `pg_catalog` gets outlines without text,
and `pg_get_viewdef` asks for one view. A repeatable transaction is sent the names of the views that have changed. What a coordinator sends is bounded only by the sandbox's memory.

**Cost.** One round trip to the coordinator for each name that a sandbox has not seen since the views last changed.

**Test.** `test_sec8_…` in `tests/bugs/test_coordinator_memory.py`.

**Second try,** by an independent test of the core. The fix held for 18 views of 3.9 MB. The coordinator's peak was 804 MiB.
