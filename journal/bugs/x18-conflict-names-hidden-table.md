# x18: a conflict named the table behind a view

**How it showed.** Found by reading. Under `REPEATABLE READ`, a view's reader was told `Another transaction
has changed "informers"`.

**Cause.** That check is made after lowering, where nothing concealed it. And errors of class 40 passed
concealing unchanged.

**Fix.** The check's error is concealed if the query has a barrier. Errors about the cluster's state keep
their words only if those quote no name.

**Tests.** `test_x18_…` in `tests/bugs/test_security.py`.

**Cost.** The reader still learns that something below the view has changed.
