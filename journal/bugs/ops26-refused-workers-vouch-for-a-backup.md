# ops26: workers whose calls were refused vouched for an old backup

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** A coordinator restarted behind a firewall that rejected two of three workers, and went on with the third after `ACCEPT`. The two later proved a backup that lacked a confirmed change.

**Cause.** [n1](n1-given-up-workers-vouch.md) trusts a worker that saw its coordinator's connection close and has been refused since. That looks the same whether or not a coordinator runs.

**Fix.** Beside a restored or copied catalog, no replica counts until all have been heard. The simulation now has such workers.

**Rejected.** A time after which a refused worker counts as away: a retirement needs none. To doubt these workers beside any coordinator with a new folder: the plain loss of a
coordinator's disk and one worker would then stop the cluster. So a database that goes back in place, beside such workers, is still among the limits in `docs/catalog.md`.

**Cost.** After a restore with a replica gone, `RECOVER` always takes all there is and fails. `ACCEPT` must follow, or an empty worker start under that name.

**Tests.** `test_ops26_…` in `tests/bugs/test_histories.py`.
