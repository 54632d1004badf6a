# rec37: a coordinator whose clock was ahead failed the query of one that restarted beside it

**Found by** an independent test of load and faults, in the second try at rec34.

**How it showed.** On SQLite, both coordinators were killed under a shell's query. One came back with its clock ahead, and the owner a second later. The shell got 40001.

**Cause.** By the wrong clock the owner had been silent for too long for any client to return. Once its restart had marked its old row as gone, the query was failed at once.

**Fix.** A coordinator gives up a query for its owner's long silence only after it has itself watched for 10 s, also if the owner is gone.

**Cost.** After a long stop, a query that could have been taken over stays `running` for 10 s more. Beside a wrong clock, a client has those 10 s to return, and not 60.

**Test.** `test_rec37_…` in `tests/bugs/test_clocks.py`, with `-m long`.

**Second try.** None yet.
