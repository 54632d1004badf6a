# gap10: SQLAlchemy's `fetch(3)` was a syntax error

**Found by** an independent test of the SQL.

**How it showed.** `FETCH FIRST ($1::INTEGER) ROWS ONLY` was 42601. So was `trim(BOTH FROM x)`.

**Cause.** The parser takes only a constant in the first place, and needs characters in the second.

**Fix.** The tokens are respelled: as `LIMIT (…)`, and with a space to trim.

**Tests.** `test_gap10_…` in `tests/bugs/test_needless_errors.py`.

**Cost.** None.

**Open.** A column called `interval` needs quotes, since the parser takes that word for the start of a constant. Not tried, for lack of time.

**Second try.** None yet.
