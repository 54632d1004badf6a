# p52: a COMMIT that is cut off from all workers for long can say that it lost a file

**How it shows.** A coordinator is cut off from all workers for 73 s. Once they are back, its `COMMIT` fails with 40001, "the write has lost every
copy of a new file", though no copy was lost. The transaction changes nothing. The documents allow it to fail for the lack of workers after 45 s,
but not with this code. It breaks the promise D18.

**Found by** the promise check: `long`, seed 7200, 200 s, at `fdbcb376`. It struck 1 of 573 statements.

**Cause,** by reading only. After 45 s `Write::secure` takes files that it cannot reach for lost. `commit_with_all_files` then calls
`remake_lost_files`, which waits for them again. If that finds them, it says that it has made none, and the loop ends with the stale error instead of
committing again. The second wait may also end as the workers rejoin, when its patience drops from 45 to 15 s. It is kin to
[p41](p41-a-transaction-loses-an-earlier-file.md).

**Fix.** With no worker at all, a file is not taken for lost, and the error is 53000. A commit is tried again if files that were out of reach have been found.

**Cost.** None.

**Test.** `test_p52_…` in `tests/bugs/test_remainders.py`, which is long.
