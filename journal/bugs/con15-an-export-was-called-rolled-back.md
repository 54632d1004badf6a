# con15: the editor said "rolled back" of an export that had written its file

**Found by** an independent test of the fix of con1, which caused it.

**How it showed.** In `INSERT …; COPY w TO …; SELECT * FROM misspelt`, both changes were called rolled back. So was a retirement.

**Cause.** A statement that acts at once waited with the uncommitted changes before it, and got their fate.

**Fix.** It is settled as it ends. **Cost.** None.

**Test.** `test_con15_…` in `tests/bugs/test_console_reports.py`, in a browser.

**Second try.** An independent test only reran these tests, which passed.
