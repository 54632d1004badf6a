# x8: a login under way outlived a change of password

**How it showed.** A login with the old password that waited for its verdict got a token that was good for a
day after the change.

**Cause.** The password was checked against the verifier from before the wait, and the token was signed with
the key from after it.

**Fix.** The verdict and the token are made in one step. It reads the users again after the wait, and refuses
if the key is no longer the one that went with the verifier. That also ends a SCRAM exchange that was held
open over the change.

**Tests.** `test_x8_…` in `tests/bugs/test_security.py`, and `x8_…` in `logins.rs`.

**Cost.** A PostgreSQL login reads the catalog once more.

**Second try.** The user was dropped, or dropped and made again as an administrator, while the login waited.
Both got 401.
