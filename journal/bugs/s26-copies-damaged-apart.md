# s26: a file was lost though each of its blocks had a good copy

**How it showed.** By reading, and then in a test: one bit was flipped in each copy, in different blocks. The table gave
XX001 for good.

**Cause.** Both copies were taken off the list, and nothing read them again. A read also never went back to a copy that
had failed once, and failed a whole piece of 256 KiB for one block.

**Fix.** A holder serves up to the bad block, and a reader goes back to a damaged copy, its own too, once another has
got it further. The keeper has one holder fetch a file whose copies are all damaged, once a minute.

**Tests.** `test_s26_…`.

**Cost.** A read between the loss of the last listed copy and its salvage still fails. A copy whose footer is damaged
gives no block.
