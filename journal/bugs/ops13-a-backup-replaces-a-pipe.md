# ops13: `backup` replaced a pipe or a link with a file

**How it showed.** `--to` a named pipe reported success, and its reader got nothing. A link to an earlier backup was replaced, and not that backup.

**Found by** an independent test of the operator's tools.

**Cause.** Anything of length 0 counted as absent, and the new file was renamed over the name that was given.

**Fix.** Links are followed, also to a file that does not exist yet. What is then no plain file is refused before anything is written.

**Cost.** None.

**Tests.** `test_ops13_…` in `tests/bugs/test_catalog.py`.
