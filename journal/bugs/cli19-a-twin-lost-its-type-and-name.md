# cli19: equal parameters under grouping sets lost their type and their column's name

**Found by** an independent test of SQL and the clients.

**How it showed.** `code = $1` with a `text` ignored trailing spaces if `$2` was equal, and a column was called `__cast`.

**Cause.** The fix of cli12 wrapped the placeholder before names were noted and texts were marked.

**Fix.** The wrapping keeps the names, and a text is marked inside its wrapper.

**Cost.** None.

**Test.** `test_cli19_…` in `tests/bugs/test_items_and_parameters.py`.
