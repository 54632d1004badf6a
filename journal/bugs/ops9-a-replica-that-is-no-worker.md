# ops9: `RETIRE` of an absent replica said that there was no such worker

**How it showed.** One of two workers had been dead for 15 s, and held no file. Its retirement failed with 42704, and yet took it out of the set.

**Found by** an independent test of the operator's tools.

**Cause.** The keeper had forgotten its disk. The statement looked for that only after it had changed the set.

**Fix.** The name is checked first. A member of the set is a worker, and so is any that has joined this coordinator. A stand-in for the disk keeps the mark.

**Cost.** None.

**Tests.** `test_ops9_…` in `tests/bugs/test_catalog.py`.

**Second try,** by an independent test at `366277be`. It found ops50.
