# rev2: an export failed with 55000, and had replaced its file

**Found by** a review of the design.

**How it showed.** The database failed over during a `COPY … TO`, with too few workers up to prove the catalog.

**Cause.** Each statement's proof was checked after it had run. An export has published its file by then.

**Fix.** An export checks the proof just before it publishes, which also keeps the rows of an old catalog out of the file. Nothing is checked after it. An error that still follows within
its statement, as from the commit of the text that it ends, is 08007. The check no longer replaces an 08007 with its own error either.

**Tests.** `test_rev2_…` in `tests/bugs/test_outcomes.py`. **Cost.** None.

**Second try.** An independent test of the clients only reran these tests, which passed.
