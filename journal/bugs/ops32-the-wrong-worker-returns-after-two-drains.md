# ops32: after two drains, the first worker's return does not bring changes back (open)

**Found by** an independent test of the fixes to the operator's tools.

**How it shows.** Two of three workers get SIGTERM in turn, and the first starts again. Changes fail with 53000 until the second is back, or is retired. Nothing is lost.

**Cause.** The first drain shrinks the set to two, which [n5](n5-drains-leave-one-replica.md) keeps, and a set of two needs both.

**Tried,** on paper. To keep three through drains would mend it. But SIGTERM is a documented way to shrink a cluster to two, and a third replica that never returns
would make every restore, and every reboot of all machines, wait for `ACCEPT CATALOG`.

Three more designs were worked through, and none was built. Whatever lets the first and the third worker confirm alone takes from the second its power to prove the catalog alone.

| Design | What it would break |
|---|---|
| The second drain takes the first worker back into the set | A coordinator that restarts beside the one worker that is left would answer nothing, and one `RETIRE` would no longer be enough. |
| The set shrinks to one, and confirms nothing until it has two again | If that disk is lost with the catalog, `RECOVER` fails, which was half of n5. |
| The first worker may vote in the second's place | It needs a new kind of member in the stored set, and a restore would wait for a worker that may be gone. |

**Test.** `test_ops32_…` in `tests/bugs/test_histories.py`, expected to fail.
