# run2: a reader that paused for a second lost a long answer

**Found by** an independent test of the core.

**Showed.** A cursor on 12 million rows of 520 bytes was left for 2 s. Its next `FETCH` got 53400, "unread results take too much room", though it was the user's only query.

**Cause.** The window only kept slices from beginning. All that were running were fetched when they ended, so the spool grew with the cluster.
And a small cluster got few slices, of many hundred MB each.

**Fix.** A finished slice stays on its worker, uncommitted, while the coordinator holds 256 MiB of the answer. It is not raced, and its query counts as waiting for its
client. In an ordered answer, the slice that is due never waits for later ones. The planner cuts an answer into pages of about 64 MiB.

**Not chosen.** Not counting a user's largest result would have ended the error, and left the spool without a bound. Counting running slices against the window would have let
only a few slots work on a wide answer.

**Cost.** A pivot or a lost worker discards the slices that wait. A draining worker waits for them as for any attempt.

**Left.** A page that cannot be cut, or whose rows are far wider than estimated, can pass `max_spool` alone.

**Test.** `test_run2_…` in `tests/bugs/test_long_answers.py`: an answer of ten times the spool, and as large as all the workers' disks or larger.

**Second try,** by an independent test of the core. The fix held for 8 answers of up to 1.3 GB, with pauses, stalls and kills. The spool had at most 247 MiB when it was looked at.
