# c41, L16: some dozens of users whose tasks never end keep another waiting (open)

**How it showed.** Forty users each leave two cursors open over a cross join that takes hours, on one worker. Another user's lookup
waits until one of those ends, which `max_statement_time` sees to after 12 h. One hostile user, or sixteen, cannot do this (c8).

**Found by** the second try at c8.

**Cause.** A worker whose slots are full of such tasks has 16 more places, for users who have none there. Those fill up too.

**Test.** `test_c41_…` in `tests/bugs/test_admitted.py`, expected to fail.

**Tried.** c8's places are the attempt. More of them would only move the number: each task that has begun keeps its memory, and the
budget is a promise. To take a place back, a task would have to be stopped and begun again later, and with enough users none that is long
would ever end. That needs tasks that can be put on disk halfway, which is a feature. An administrator can lower `max_statement_time`.
