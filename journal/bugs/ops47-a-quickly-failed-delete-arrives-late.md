# ops47: a delete that failed at once took a part of the next export

**Found by** an independent test of the operator's tools.

**How it showed.** A gateway answered a failed export's delete with 504, and passed it on after the retry had been confirmed. The folder had `_SUCCESS`, and lacked 800,000 rows.

**Cause.** An export guessed from the time of its deletes whether one had been repeated.

**Fix.** The layer that sees each try counts the deletes that end with neither a success nor a refusal. If there is one while an export takes its parts out, it leaves the mark `deleting`.

**Rejected.** To leave the mark after every failure in a bucket. The docs promise that such a folder is left empty.

**Cost.** Such a folder keeps an empty mark until a `COPY` succeeds. The count is the process's, so another export's delete can cause that too.

**Tests.** `test_ops47_…` in `tests/bugs/test_exports.py`.

**Second try.** It held in an independent test's own scenes.
