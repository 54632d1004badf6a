# p32: the shell gives 40001 for a long outage of the database

**How it showed.** In the promise check, `long` with seed 5116, the database was down for 75 s. A query of the shell had
sent all its rows, and only its end was left to record. The shell ended with 40001 and the words of 57P03, which is what
the documents name.

**Cause.** After the 57P03 the shell asks the other coordinators for the rest. Once the database is back the query is found
failed, and `ending` in `session/resume.rs` turns the states of class 57 into 40001, so that the shell stops asking.

**Tests.** `test_p32_…` in `tests/bugs/test_admitted.py`. It takes 70 s, so it runs only with `-m long`.

**Fix.** The shell remembers the error on which it left, and gives that one if the last has the same words. **Cost.** None.
