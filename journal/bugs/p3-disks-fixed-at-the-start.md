# p3, s21: a write could not use a disk that came after its start

**How it showed.** With two workers and two copies, one was emptied during an `INSERT`. It failed with 53000, with both
workers active.

**Cause.** The disks were fixed in the program when the write began, and a task failed if those took too few copies.

**Fix.** Each task is told of the disks that are writable as it is sent. It reports a file with the copies that it could
make, and the coordinator has the rest made before the commit.

**Tests.** `test_p3_…` and `test_s21_…`.

**Cost.** The protocol changed: the disks travel with each task that writes, and not once with the program.

**Second try.** Inserts, a `CREATE TABLE AS`, exports, an open transaction and a write that checks keys were held together while one of three
workers was emptied, and while all were in turn. All the writes succeeded, with the right counts.
