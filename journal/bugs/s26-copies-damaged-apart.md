# s26: a file was lost though each of its blocks had a good copy

**How it showed.** By reading, and then in a test: one bit was flipped in each copy, in different blocks. The table gave
XX001 for good.

**Cause.** Both copies were taken off the list, and nothing read them again. A read also never went back to a copy that
had failed once, and failed a whole piece of 256 KiB for one block.

**Fix.** A holder serves up to the bad block, and a reader goes back to a damaged copy, its own too, once another has
got it further. The keeper has one holder fetch a file whose copies are all damaged, once a minute.

**Tests.** `test_s26_…`.

**Cost.** Workers have one more request. Before a query fails for a file of which no disk has a good copy, all disks give an inventory.

**Second try.** The first read after a start still gave XX001, if it came before the salvage. A copy that was cut short or damaged
in its footer gave no block, so the file was lost for good. Now a query that finds only damaged copies has them joined at once. A copy that has
lost its checksums gives its blocks as they lie, and the new copy is verified by those of the other before it gets its name.
