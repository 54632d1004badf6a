# k36: a parameter before `BETWEEN` had another type than in PostgreSQL

**How it showed.** Between a date and a timestamp, `2020-01-02 10:00` kept its time of day. PostgreSQL reads it as a
date, and finds other rows.

**Cause.** The three operands were given one common type.

**Fix.** `BETWEEN` is two comparisons, of which the first decides.

**Tests.** `test_k36_…` in `tests/bugs/test_second_tries.py`.

**Cost.** None.

**Second try.** `NOT BETWEEN` and bounds in the other order agreed with PostgreSQL. `BETWEEN SYMMETRIC` is a syntax error.
