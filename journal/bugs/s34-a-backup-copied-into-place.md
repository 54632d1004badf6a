# s34: a damaged backup was used as the catalog if it was copied into place

**How it showed.** In a second try at s32. `cp monday.db DIR/catalog.db`, with one bit flipped in the text of a view, gave a
cluster that answered from the changed view.

**Cause.** Only `restore` checked the digest.

**Fix.** Whatever opens a SQLite catalog checks it, if the file has one and has not been used since.

**Test.** `test_s34_…` in `tests/bugs/test_recovery.py`. **Cost.** Such a file is read once more.
