# ops15: a request that reaches the bucket late changes an export

**How it showed.** A proxy delayed one request. A dead export's move added 800,000 rows to the next one. A failed export was left with a readable part, or with `_SUCCESS` alone.
And a delete that had timed out took a part from a confirmed export.

**Found by** an independent test of the operator's tools.

**Cause.** A request that had timed out, or whose process was gone, was taken for one that would never happen. And all exports use the same names.

**Fix.** Whatever appears in the folder is moved out of the staging folder, now also `_SUCCESS`, which is a copy of the claim. Sources are deleted before parts, so a late move fails.
A late delete cannot be fenced, so an export that has cleared parts of its own format, or an export marked `deleting`, numbers its parts from a random number of twelve digits.
A failed export whose deletes were slow keeps its staging folder, with that mark.

The finder proposed ids in all names, and a list in `_SUCCESS`. That changes the documented names for everybody, and other programs would not read the list.

**Left.** A store that reads a copy's source, and commits it only after the source's delete and a listing, could still add a part. That was not reproduced. A delete whose connection
breaks at once is [ops47](ops47-a-quickly-failed-delete-arrives-late.md).

**Cost.** One more `HEAD` for each export to a bucket, and a `PUT` and a listing for each that fails. After a cleared export, parts may not begin at `part-00000`.

**Tests.** `test_ops15_…` in `tests/bugs/test_exports.py`.

**Second try,** by an independent test at `366277be`. It found ops47.
