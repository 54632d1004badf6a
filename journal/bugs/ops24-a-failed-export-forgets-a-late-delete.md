# ops24: a failed export forgot that a delete could still arrive

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** An export cleared a dead one's parts, with one slow delete, and then failed. The next was confirmed, and lost 800,000 rows when that delete arrived.

**Cause.** What [ops15](ops15-late-requests-change-an-export.md) learns of late deletes was only in the clearing export's memory, and in a mark that it removed as it failed.

**Fix.** Whoever clears an export that had begun to publish, or that has the mark, first takes the mark over. Only an export that succeeds removes it.

**Cost.** After a dead export and a failed one, an empty mark stays in the folder until a `COPY` succeeds. Readers skip it.

**Tests.** `test_ops24_…` in `tests/bugs/test_exports.py`.

**Second try,** by an independent test at `366277be`. It found ops47.
