# s4: a worker was retired while a write still had copies on it

**How it showed.** A worker was `retired` during a long `INSERT` of one copy. The `INSERT` was confirmed, the worker
emptied, and the table lost.

**Cause.** Only committed files were counted, and a commit accepted a retiring holder.

**Fix.** No commit lists a retiring disk: the write first copies its files off it (see p1). The files of an open write
are also counted and moved (see p2).

**Tests.** `test_s4_…`, and `test_a_write_of_one_copy_outlives_its_holder`.

**Cost.** As for p1.

**Second try.** Two of three workers were retired and emptied in turn, under an open transaction with six writes of one copy at
another coordinator. It read all its rows, and committed them.
With nowhere to move its file, and across a restart of the coordinator, a holder stayed `retiring`, on both catalogs.
