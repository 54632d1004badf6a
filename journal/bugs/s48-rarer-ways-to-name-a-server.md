# s48: some ways to name a catalog's server make a file with the password in its name (open)

**How it shows.** `--catalog` makes a SQLite file of `connect_timeout=5 host=db password=secret`, `Host=db;Password=secret`, `POSTGRES:/u:secret@db`
and `u:secret@db:5432`. The server gets nothing.

**Found by** a tester of the catalog, in the second try at [s37](s37-a-connection-string-taken-for-a-file.md).

**Cause.** Whatever does not begin with a known scheme, or with one of eight keywords, is a path.

**Tried.** Nothing since s37. The tester proposed to refuse any location that holds `password=`, in either case, which would mend the first two.

**Test.** `test_s48_…` in `tests/bugs/test_remainders.py`, which is expected to fail.
