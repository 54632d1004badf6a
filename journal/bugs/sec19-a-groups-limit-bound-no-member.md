# sec19: a limit on a group bound none of its members

**How it showed.** After `ALTER ROLE ops SET pivotwell.max_stored = '1MiB'`, a member stored a million rows.

**Cause.** Limits were looked up by the user's own name, and then for `ALL`.

**Fix.** Of each limit that a user does not have themselves, they get the lowest value among their groups, at any depth. It binds each member separately.
Administrators inherit none, since a member `WITH ADMIN OPTION` could otherwise add one to a group with one connection.

**Cost.** While any role has a limit, each change to the directory walks every user's groups. That was not measured.

**Test.** `test_sec19_…` in `tests/rights/test_stored_limit.py`.
