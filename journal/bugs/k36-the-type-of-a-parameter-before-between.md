# k36: a parameter before `BETWEEN` has another type than in PostgreSQL

**How it showed.** Between a date and a timestamp, `2020-01-02 10:00` kept its time of day. PostgreSQL reads it
as a date, and finds other rows. It was so before k7's fix too.

**Cause.** The three operands are given one common type. PostgreSQL lets the lower bound decide.

**Open.** No fix has been tried.

**Test.** `test_k36_…` in `tests/bugs/test_second_tries.py`.
