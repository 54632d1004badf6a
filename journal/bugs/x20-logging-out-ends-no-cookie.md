# x20, L24: logging out does not end a cookie (open)

**How it showed.** After `/api/logout`, a copy of the console's cookie still gets `/api/queries`.

**Cause.** A cookie is signed, and no record of it is kept. Logging out only tells the browser to drop it.

**Tests.** `test_x20_…` in `tests/bugs/test_limits.py`, expected to fail.

**Fix.** Not tried.
