# ops26: workers whose calls were refused vouched for an old backup

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** A coordinator restarted behind a firewall that rejected two of three workers, and went on with the third after `ACCEPT`. The two later proved a backup that lacked a confirmed change.

**Cause.** [n1](n1-given-up-workers-vouch.md) trusts a worker that saw its coordinator's connection close and has been refused since. That looks the same whether or not a coordinator runs.

**Fix.** Beside a restored or copied catalog, no replica counts until all have been heard. The simulation now has such workers.

**Rejected.** A time after which a refused worker counts as away: a retirement needs none. To doubt these workers beside any coordinator with a new folder: the plain loss of a
coordinator's disk and one worker would then stop the cluster. So a database that goes back in place, beside such workers, is still among the limits in `docs/catalog.md`.

**Why that remainder has no fix.** Let the coordinator's machine and one of three workers die, and a new coordinator start. It must answer. Now let that coordinator first go on with that
worker out of the others' reach, by `ACCEPT CATALOG`, and the database then go back in place. The two workers have heard the same refusals, and the database has the same bytes.
Calls between workers would notice only a cut that leaves some link whole. The acceptance was the word that those two are gone, and it was false.
It is [n3](n3-a-snapshot-rolls-a-replica-back.md)'s limit with given-up replicas in the place of rolled-back ones.

**Cost.** After a restore with a replica gone, `RECOVER` always takes all there is and fails. `ACCEPT` must follow, or an empty worker start under that name.

**Tests.** `test_ops26_…` in `tests/bugs/test_histories.py`. Its case of a rollback in place is expected to fail.
