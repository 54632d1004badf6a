# sto17: a repeated query erased the note of its first run, and the drop lost rows

**Found by** an independent test, in the second try at [sto16](sto16-a-later-read-erased-an-export.md).

**How it showed.** After a read of `t` and another's insert, the same text ran again, and `DROP TABLE t` committed. But that run was a cursor that was read in part, or depended on a table that had changed. No client had seen the new row.

**Cause.** A query stood in for an earlier one of the same text and program, which does not make their rows the same.

**Fix.** That exception had failed twice, so it is deleted. A table has one note: its first read of rows, or its latest summary.

**Cost.** A transaction that reads all of a table twice around another's insert, and then drops it, gets 40001 and must run again. The case that expected it to commit is gone from sto14's test.

**Test.** `test_sto17_…` in `tests/bugs/test_confirmations.py`. Nobody but its fixer has tried to break it.
