# ops22: the draft of a dead export to one file is never cleared

**How it showed.** A coordinator was killed during `COPY … TO 'a.csv'`. A hidden `.draft-…` with the rows so far stayed beside it for good.

**Found by** an independent test of the operator's tools.

**Cause.** Only its `Drop` deleted a draft, and its name told neither its target nor its writer.

**Fix.** A draft's name has a checksum of its target's, and its writer locks it. The next export to that name deletes those that nobody has locked. Drafts of earlier versions stay, and so does the
temporary folder of a killed `backup`.

**Cost.** An export to one file lists its folder.

**Tests.** `test_ops22_…` in `tests/bugs/test_exports.py`.
