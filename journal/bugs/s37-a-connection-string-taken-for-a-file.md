# s37: other ways to name a server were still taken for a file

**How it showed.** `pivotwell restore --catalog 'host=db user=ada password=secret'` succeeded. It had made a SQLite file with the
password in its name, and the server had nothing. So did a URL with one slash too few. A coordinator opens its catalog in the same way.

**Found by** a developer, while going over the fix of s35.

**Cause.** That fix knew a URL only by `://`.

**Fix.** One function says whether a location is a path. It is none if it begins with `postgres:`, `postgresql:`, or one of the usual
keywords of a connection string and `=`. The refusal quotes none of it.

**Test.** `test_s37_…` in `tests/bugs/test_catalog.py`.

**Cost.** A file with such a name must be written with `./` in front.

**Second try.** Five more ways to name a server. Spaces around `=` are refused. A connection string that begins with a rarer keyword, one like
`Host=…;Password=…`, a scheme in capitals with one slash and `user:password@host:port` were still taken for files. That is left.

**Mended later:** [s48](s48-rarer-ways-to-name-a-server.md).
