# p23: a login was refused early in an outage of the catalog

**How it showed.** The promise check saw logins fail with `57P03` after 0.3 to 1 s, where a statement waits 5
s or more.

**Cause.** The fix of x7 lets logins share one read of the users. It gave a read's failure to everybody who
had asked before that ended.

**Fix.** A failure counts only for those who asked before the read began, or have waited 5 s. The rest share
the next read.

**Tests.** `test_p23_…` in `tests/bugs/test_security.py`.

**Cost.** None.
