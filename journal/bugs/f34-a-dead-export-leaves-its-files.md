# f34, L25: an export whose coordinator died could not be run again

**How it showed.** The coordinator was killed during `COPY … TO` a folder. After the restart the folder still had
`_staging-…`, and a new `COPY` to it was refused as not empty. No reader counts those files, since f2.

**Cause.** Only the statement knew of its staging folder, and nothing told a dead export's from a running one's.

**Fix.** The folder's name now has the cluster, the coordinator and the query. The next export looks them up, and clears away
one that has ended. A lost lease may be only a pause, and the sleeper could then delete the new parts. So an export marks
itself as `publishing` before it touches any, and then checks its claim. Its successor takes the claim and then checks for
the mark. With the mark, it goes on only if that coordinator has left or started again.

**Test.** `test_f34_…` in `tests/bugs/test_admitted.py` and `test_files.py`.

**Cost.** For each export to a folder, one transaction of the catalog and three more requests. Format: the staging folder's
name is longer.

**Still refused**, with `58P02` and a hint: what another cluster or an earlier version left, and an export that stopped among
its moves while its coordinator has not been seen to start again within ten minutes.

**Second try.** 48 exports to a disk and a bucket were ended before they published, by a kill of the coordinator or of the
session. No reader saw a row, and the next export to the folder left only its own files.
