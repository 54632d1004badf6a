# p33: an export to one file, and `EXPLAIN ANALYZE`, could not start over

**Showed.** With the only worker restarted under `COPY (… random() …) TO 'file'`, it failed with 40001.

**Cause.** Rows that have gone to the coordinator count as streamed, though here no client has them.

**Fix.** These two statements run again when they have lost rows that cannot be computed again, as a write does when it has lost a file.

**Test.** `test_p33_…`. **Cost.** Each try that failed leaves its row in the history.

**Second try.** Eight exports of 3 million rows in a random order, with one worker or both restarted in the middle, had
each row once.
