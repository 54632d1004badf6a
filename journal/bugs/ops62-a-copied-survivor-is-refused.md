# ops62: `ACCEPT` gave up a copied survivor's rows at once (the refusal is open)

**Found by** an independent test of the fixes to recovery.

**How it showed.** One worker of two went on after `ACCEPT`, and its folder was later copied to another disk. Both workers started beside a restored backup. `RECOVER` refused, and the first `ACCEPT` gave up every row since the backup.

**Cause.** Since [ops40](ops40-a-trials-worker-has-a-replicas-name.md) a copy does not speak against replicas that it has cut out. `ACCEPT` did not fail once, because the given-up worker proved the backup. But a forced history needed no such worker to be confirmed.

**Fix.** If a copied or renamed disk of one of a backup's or a standby's replicas has the refused history, the first `ACCEPT` fails whatever the others say. The hint of `RECOVER` says to leave the given-up workers out.

**Why the refusal stays.** A trial on a copy of one replica, beside the other, leaves the same bytes, and to take that loses data. Both histories are kept. With the given-up worker emptied, `RECOVER` brings every row back.
The simulation meets it as `Stuck` at seed 5,202,448, where the two copied replicas are in one zone.

**Cost.** To give up a trial's copy beside a backup takes a second `ACCEPT`. One case of `test_ops41_…` now expects that.

**Tests.** `test_ops62_…` in `tests/bugs/test_doubtful_recoveries.py`, of which the recovery beside the given-up worker is expected to fail.
That once passed, since it had copied the folder within the 20 ms in which a copy looks like its original. The tests of copies now wait for longer.

**Since mended,** by [ids in place of names](../identity.md). The test passes.
