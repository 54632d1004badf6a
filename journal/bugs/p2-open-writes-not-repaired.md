# p2: a long write did not outlive two workers that were lost in turn

**How it showed.** Both holders of an `INSERT`'s first file were emptied in turn, with `files_under_replicated` at 0. It
failed with 58030.

**Cause.** The keeper knew only committed files, and a write never made a file again.

**Fix.** Each round lists the new files of open writes in a manifest of the write's own (`manifests/kept.rs`). The
keeper repairs, moves and counts them, and the commit takes them over. A write that has lost a file all the same starts
over.

**Tests.** `test_p2_…`, `test_the_files_of_an_open_write_are_counted_and_repaired` and
`test_a_write_of_one_copy_outlives_its_holder`.

**Cost.** A write that is open during a round costs one more commit for that round. One that starts over leaves a failed
row in the history, as one that checks keys does.

**Second try.** An open transaction's files outlived both of their first disks, emptied in turn
(`test_an_open_transaction_outlives_every_disk_that_first_had_its_files`).

**Another try.** Inserts, a `CREATE TABLE AS`, exports, an open transaction and a write that checks keys were held together while one of three
workers was emptied, and while all were in turn. All the writes succeeded, with the right counts.
