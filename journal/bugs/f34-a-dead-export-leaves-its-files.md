# f34, L25: an export whose coordinator died leaves its files (open)

**How it showed.** The coordinator is killed during `COPY … TO` a folder. After the restart the folder still has
`_staging-…`, and a new `COPY` to it is refused as not empty. No reader counts those files, since f2.

**Cause.** Only the statement knows of its staging folder, and nothing tells a dead export's from a running one's.

**Tests.** `test_f34_…` in `tests/bugs/test_admitted.py`, expected to fail.

**Tried.** Nothing yet.
