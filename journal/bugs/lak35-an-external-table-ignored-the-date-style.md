# lak35: an external table ignored the date style

**How it showed.** After `SET DateStyle = 'ISO, DMY'`, an external table read `01/02/2026` as 2 January, and `COPY` as 1 February.

**Cause.** Only a load took the style from its session.

**Fix.** A table of CSV stores the style of the session that makes it, and reads dates, timestamps, their arrays and its folders' names so. The reader's own style is not used, since
two sessions must see the same rows. The record had the field already, and it is false in all that released versions stored.
The test for a missing header read the month first too, and so took a first row of `25/01/2026` for a name.

**Also tried.** Codes such as `22.04.01` and `MAR-01` stay text in either style, in fields and in folders' names. Only `2026-01-02` is inferred to be a date.

**Test.** `test_lak35_…` and `test_a_code_is_not_taken_for_a_date` in `tests/loading/test_saved_files.py`.
