# led12: a retired worker was active again after a start on an empty folder

**How it showed.** Its machine was wiped, and its service started once more. It was given copies with no `RESUME`.

**Found by** an independent test of the others' leads.

**Cause.** `RETIRE` names a worker, and marked only the disks that it had by then.

**Fix.** A new disk inherits the mark of its worker's name, in the statement that lists it, and is treated so before that.

**Cost.** To use a retired name again now takes `RESUME`. Two older tests relied on an empty folder for that, and now say `RESUME`.

**Tests.** `test_led12_…` in `tests/bugs/test_retirement.py`.

**Second try,** by an independent test at `366277be`. It found ops45.
