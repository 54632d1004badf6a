# ops48: a forgotten coordinator's export barred its folder for good

**Found by** an independent test of the operator's tools.

**How it showed.** The coordinator died while it moved parts, and was started 11 minutes later or with a restored catalog. Each `COPY` to that folder got 58P02.

**Cause.** A coordinator that the catalog did not list counted as one that may wake.

**Fix.** It counts as gone. If it does wake, it finds its claim taken, as a process that was replaced under its name does.

**The same elsewhere.** A restored catalog gave the dead coordinator's id out again, so a living one could be taken for the export's owner. A copy now skips a random number of ids.

**Cost.** None.

**Tests.** `test_ops48_…` in `tests/bugs/test_exports.py`.
