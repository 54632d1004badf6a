# f1: a confirmed export's folder was not synced into its parent

**How it showed.** Under `strace`, the folders that `COPY` had made were never synced into their parents.

**Cause.** `create_dir_all`, and no more.

**Fix.** Every folder above the staging folder is synced when that is made, and the moved parts are synced
before `_SUCCESS` is written.

**Test.** `test_f1_…` in `tests/bugs/`.

**Cost.** A sync for each folder on the way.

**Second try.** Under `strace`, an empty export to two new folders and one of a single file synced every folder on their way,
and the part before `_SUCCESS`.
