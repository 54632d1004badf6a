# c10: a cursor kept worn workers useless

**Showed.** Beside a cursor over `random() … LIMIT`, no worn worker restarted, and another user's report
failed with 53200.

**Cause.** Any unrepeatable output pinned its holder for as long as its query lived, even if it had a copy.

**Fix.** After 15 s of wear, such outputs pin a heavily worn worker only while a copy is being made, or if there is no other worker. So the
workers restart in turn, and the rows are copied again in between. A query that nobody has read for 10 s does not do even that.

**Test.** `test_c10_…` in `tests/bugs/test_stability.py`.

**Cost.** On a single worker that is heavily worn, such a forgotten cursor can end in 40001 when it is read
again.

**Tried.** At first only copies under way counted. Seed 8052202 of the simulator then lost rows that had been
read while there was no second worker. Those pin their holder too.

**Second try.** The report answered with one, two and three workers. With two and three the cursor was read all the while, and gave each row once.
