# c1: a damaged spill file changed an answer

**Showed.** One flipped bit, or a file cut short, gave other or fewer rows from a sort, a window or a join,
with no error. Also found as o1.

**Cause.** Spill files had no checksum and no length, and DataFusion decodes them without validation.

**Fix.** A spill file keeps a CRC of each 128 KiB, and its length, in memory. No block is handed out before it
agrees. A scan's dictionary and Snappy history, which are read at random, go through `SeekableSpill`, with
blocks of 4 KiB. Damage is the worker's failure, so the task runs again.

**Tests.** `test_c1_a_damaged_spill_file_never_changes_an_answer`,
`test_o1_a_damaged_spill_file_gives_no_wrong_answer`, and `c1_damage_to_a_spill_file_is_the_workers_failure`
for both kinds of file.

**Cost.** A CRC of each byte on the way out and in, and 32 bytes of memory for each MiB on disk.

**Second try.** Swapped blocks, zeroed a page, cut a file at a block's end and unlinked one, under a sort and
under an aggregate. All eight answers were right.
