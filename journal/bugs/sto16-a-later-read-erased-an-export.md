# sto16: a later read erased the note of an export, and the drop lost rows

**Found by** an independent test, in the second try at [sto14](sto14-a-drop-after-an-export.md).

**How it showed.** After `COPY t TO`, another's insert, and a second read of `t`, the drop committed. The file lacked the new row.

**Cause.** Too much stood in for an earlier read: any read of a table that had been replaced, a query with the text of the export's own, any read after an exported total
or after an `array_agg` under `LIMIT 1`, a repetition that failed, and the same text over a changed view.

**Fix.** Each note has its table's id, and nothing stands in for an export. A short row collects no others at any depth.
A repetition must have the same program, and follow no savepoint, without which its failure ends the transaction.

**Tests.** `test_sto16_…` in `tests/bugs/test_confirmations.py`.

**Cost.** A second export to the same file does not clear the first, so that transaction must run again.

**Second try.** It found [sto17](sto17-a-repetition-erased-a-read.md), whose fix lets no repetition stand in.
