# s30: a stale clone that joined first kept the original out

**How it showed.** A worker was down, and one on an older clone of its folder joined. The original could not
join again, and a table of one copy gave XX001. Once the clone was stopped, the original joined and the rows
were back.

**Cause.** s22's fix gave a disk's id to whoever claimed it first, whatever files each had.

**Fix.** Nothing tells an original from a clone of its blocks, so neither is preferred. A worker that is refused its
disk's id for 4 s draws a new one and starts again. The keeper then lists its copies as it does any that it finds.
Two workers must never get to see one folder under two ids. So `tables` is locked too, since it may be a link, and a
worker whose folder has been given another id shows a failed disk.

**Test.** `test_s30_…` in `tests/bugs/test_second_tries.py`.

**Cost.** A worker on a clone now joins, where it was refused. Files of the clone that no table needs are deleted.

**Second try.** A clone of hard links wrote its new id into the original too, which then showed a failed disk. It now writes a new file.
