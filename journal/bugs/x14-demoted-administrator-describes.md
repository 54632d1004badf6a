# x14: a demoted administrator could still describe every table

**How it showed.** Until the session next executed a statement, Parse and Describe gave the columns of any
table.

**Cause.** Only executing renewed the session's identity.

**Fix.** Planning takes the user's rights from the same users that it takes the grants from, for whatever it
plans.

**Tests.** `test_x14_…` in `tests/bugs/test_security.py`.

**Cost.** None.

**Second try.** Flight SQL's schemas and prepared statements were refused after a demotion. An open
transaction was not: that is x17.
