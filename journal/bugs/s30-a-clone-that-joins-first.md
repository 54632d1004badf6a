# s30: a stale clone that joins first keeps the original out

**How it showed.** A worker was down, and one on an older clone of its folder joined. The original could not
join again, and a table of one copy gave XX001. Once the clone was stopped, the original joined and the rows
were back.

**Cause.** s22's fix gives a disk's id to whoever claims it first, whatever files each has.

**Open.** No fix has been tried.

**Test.** `test_s30_…` in `tests/bugs/test_second_tries.py`.
