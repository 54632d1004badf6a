# ops31: a worker that was retired in its absence came back active

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** A worker without files was retired 16 s after its kill. It returned with its disk, and was given the only copies of new tables.

**Cause.** Its disk had been forgotten, so [ops9](ops9-a-replica-that-is-no-worker.md) marked a stand-in. The real disk was listed anew, without the mark.

**Fix.** A disk that is listed anew takes the mark of its worker's name.

**Cost.** None.

**Tests.** `test_ops31_…` in `tests/bugs/test_histories.py`.

**Second try,** by an independent test at `366277be`. It found ops50.
