# k25: an option of `COPY` or `SET` kept its quotes

**How it showed.** `NULL "NA"` wrote the quotes, and `$$v$$` its dollars.

**Cause.** Tokens of other kinds than the usual string were printed.

**Fix.** One function reads every kind of quoting, and refuses what is no value.

**Test.** `test_k25_…` in `tests/bugs/test_clients.py`.

**Cost.** None.

**Second try.** 22 options of `COPY` and 20 values of `SET` were held against PostgreSQL. No quote was kept. `NULL -1.0`
is refused, and some values that PostgreSQL refuses are taken as written.
