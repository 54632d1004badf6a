# g15: a listing or a move whose answer was cut off failed its statement

**How it showed.** `58030` after one cut answer, where the documents promise ten more tries.

**Cause.** `object_store` does not retry while it reads these bodies.

**Fix.** `storage/answers.rs` reads them before the library does, and reports a cut as a request to make
again. An export also deletes its `begun` object without a listing, and looks at the folder before it makes
one, so one that cannot list leaves nothing.

**Test.** `test_g15_…` in `tests/bugs/`.

**Cost.** None.

**Second try.** Five exports each of CSV and Parquet, to a disk and to a bucket, beside three readers. In the
bucket, writes were cut, lost or refused at random. None failed.
