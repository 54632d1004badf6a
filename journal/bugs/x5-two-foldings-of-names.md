# x5: a view hid nothing of a table with a capital beyond ASCII

**How it showed.** A view on `LÖHNE` had no barrier, so an error quoted a hidden row.

**Cause.** We folded all of Unicode, and DataFusion only ASCII. The check asked about `löhne`, found no such
table, and took that for nothing to hide.

**Fix.** Only ASCII letters fold, everywhere, as in PostgreSQL. A view hides unless everything that it names
is known to be readable.

That broke older views which named such a view with its capitals. Those names are lowered in their stored text when a
coordinator first starts.

**Tests.** `test_x5_…` in `tests/bugs/test_security.py` and `tests/test_views.py`, and
`tests/test_non_interference.py`.

**Cost.** A view or a user that was made with an unquoted capital beyond ASCII keeps the lower-case name that
it was stored under, and must be written so.

**Second try.** Every form of query over the view on `LÖHNE`, with conditions that fail on hidden rows, raised no error.
