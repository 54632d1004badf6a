# s48: some ways to name a catalog's server make a file with the password in its name

**How it shows.** `--catalog` makes a SQLite file of `connect_timeout=5 host=db password=secret`, `Host=db;Password=secret`, `POSTGRES:/u:secret@db`
and `u:secret@db:5432`. The server gets nothing.

**Found by** a tester of the catalog, in the second try at [s37](s37-a-connection-string-taken-for-a-file.md).

**Cause.** Whatever does not begin with a known scheme, or with one of eight keywords, is a path.

**Options.** To refuse any location that holds `password=` would mend only the first two. To refuse every `=` and `:` would lock out a cluster in `/data/env=prod`.

**Fix.** No file or folder is created whose name has `=` or `:`. Those that exist may have them.

**Cost.** A folder with such a name must be made before a coordinator is given a new catalog in it.

**Test.** `test_s48_…` in `tests/bugs/test_remainders.py`.

**Second try.** Seven more forms, among them JDBC's and one with a leading space, were given to `backup` and `restore`. Six made no file and showed no password.
`ada/secret@host` has neither mark, and is taken for the path that it also is. A `--dir` with `=` in its name still works.

**Mended later.** No file or folder is created whose name has `@` either. `test_s48_…` in `tests/bugs/test_catalog.py` shows that.
