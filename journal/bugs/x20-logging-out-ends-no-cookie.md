# x20, L24: logging out did not end a cookie

**How it showed.** After `/api/logout`, a copy of the console's cookie still got `/api/queries`.

**Cause.** A cookie is signed, and no record of it was kept. Logging out only told the browser to drop it.

**Fix.** Each token has a random id. Logging out records that id with the user in the catalog, until the token would
have expired, so every coordinator refuses it. The user's other logins go on. A new key for each logout would have been
simpler, but would have cut off their shell in mid-answer.

**Tests.** `test_x20_…` in `tests/bugs/test_limits.py`.

**Cost.** One more column in the catalog's `users`, and a longer token. Earlier tokens are still taken. Logging out is a
commit, so it fails while the catalog is away. A user's 257th logout within two days ends all their tokens.

**Second try.** With two coordinators on PostgreSQL: four respellings of an ended cookie, twenty logouts at once
through both, and changes of the user afterwards. Every ended cookie got 401 from both, and the others 200.
