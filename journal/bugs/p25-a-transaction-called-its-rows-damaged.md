# p25: after a long pause of its coordinator, a transaction called its own rows damaged

**Showed.** The coordinator was paused for 13 s under an open transaction, and the others deleted its files. Its next query failed with XX001.

**Cause.** Only the commit asked whether the transaction's epoch was still open.

**Fix.** Each statement that may read the transaction's files asks first, and fails with 40001. The files cannot be kept, since nobody
can tell that coordinator from a dead one. A pause that falls between that question and the listing of the files can still give XX001.

**Test.** `test_p25_…`. **Cost.** None.
