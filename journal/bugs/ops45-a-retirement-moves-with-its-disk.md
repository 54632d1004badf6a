# ops45: a retired name came back to work once its folder had another name

**Found by** an independent test of the operator's tools.

**How it showed.** A retired worker's folder was started under a new name. The old name, on an empty folder, was then `active`.

**Cause.** The mark was on the disk's row, which was renamed.

**Fix.** A renaming leaves the mark with the old name too, and a listed disk that takes a retired name is retired.
Earlier versions let a retired name come back on a new disk. The upgrade takes the mark off such a name's old disks.

**Cost.** The folder stays retired under its new name, until `RESUME`. Otherwise a container's new host name would end a retirement.

**Tests.** `test_ops45_…` in `tests/bugs/test_retirement.py`.

**Second try.** It held in an independent test's own scenes.
