# s32: a damaged backup was restored as if it were whole

**How it showed.** In a second try at s3. A backup that lacked its last 100 bytes was restored. So was one with a flipped
bit in the text of a view.

**Cause.** SQLite has no checksums, and reads the missing end of a page as zeros.

**Fix.** A backup ends in a digest of its pages, which SQLite ignores. `restore` checks it, and refuses a file that ends
before its last page does. The first fix missed a cut of exactly one page, whose rest it took for an outdated digest.

**Test.** `test_s32_…` in `tests/bugs/test_catalog.py`.

**Cost.** A backup is 32 bytes longer, and is read once more. One from before has no digest, and only its length is checked.

**Second try.** A backup whose end had been zeroed was still restored, since a seal whose count of changes differed from the
header's was taken for outdated. Now only a file that has been opened as a catalog is excused.

**Second try.** Three bits of each byte of the header, and 30 random bits, were flipped in turn, and all were refused. Only a change of the one byte that says "opened as a
catalog" passes, and changes no content. A damaged backup that was copied into place was believed, which is s34.
