# L28: a commit that was never confirmed stopped the cluster

**Found by** the catalog's simulation, in 856 of 100,000 seeds.

**How it showed.** A commit reached one replica, the database lost it, and the cluster went on. When that worker returned, nothing was answered until `ACCEPT CATALOG`.

**Cause.** Any commit that the catalog lacked counted against it.

**Fix.** A replica follows one history, so of two that have parted only one gets a quorum, unless an administrator has forced either since. The catalog now
records when that last happened. `History::outvotes` decides, the coordinator gives such commits up by their ids, and a recovery passes them over.

**Cost.** The coordinator reads that replica once. If the catalog has made no commit since, the two have not parted, and `RECOVER` takes the commit in.

**Tests.** `test_L28_…` in `tests/bugs/test_histories.py`.
