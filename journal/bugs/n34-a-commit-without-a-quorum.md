# n34: a change committed though the coordinator knew that its quorum was gone

**Found by** the suite on a busy machine: 08007, where 53000 and no change were expected.

**Cause.** `/health` counts the scheduler's workers. The check before a commit read the disk registry, which follows those every 20 ms, and later under load.

**Fix.** That check, which a retirement makes too, first brings the registry up to date. Its other readers wait or try again, or choose disks whose failure they must bear anyway.
A worker can still die between the check and the commit, and 08007 is then the true answer.

**Cost.** Each commit reads the list of workers once more.

**Test.** `test_n34_nothing_commits_in_the_moment_after_the_quorum_is_seen_to_be_gone`. It sends `COMMIT` on an open connection the moment that `/health` changes, five times over.

**Second try.** It held in an independent test of six kinds of change.
