# g9: an error showed the catalog's password up to its first `?`

**How it showed.** While the database was down, any client was told `the catalog database at pivotwell:hunter2
is unavailable`.

**Cause.** The URL was cut at `?` before the login was taken off.

**Fix.** The URL is split once, login first (`catalog/src/database/address.rs`). Messages are made from the
parsed hosts, ports and database. A URL that is unclear is refused in words that quote none of it.

**Tests.** `test_g9_…` in `tests/bugs/test_gaps.py`, and `g9_…` in that file.

**Cost.** The error for an invalid URL no longer names the option at fault.

**Second try.** Seven more URLs, with the password in an option, a broken host, port or option, showed none of it, nor did `--help`.
One of another scheme was taken for a file: [s35](s35-a-url-taken-for-a-file.md). An error about a path still names the path.
Ten odd passwords in three places of a URL were in no error. What does not begin as a URL is taken for the
path of a file, and the command's error shows that path.
