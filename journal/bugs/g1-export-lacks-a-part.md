# g1: a confirmed export to a bucket lacked a part

**How it showed.** The store answered one `CopyObject` with status 200 and an error in the body. `COPY` wrote
`_SUCCESS` over two of three parts.

**Cause.** `object_store` does not read that answer. It looks only for two words in it.

**Fix.** Every request to a store now passes through `storage/answers.rs`, which reads a document whole and
checks its root. A wrong one counts as a lost request, and is made again. Each part's size is also looked up
in its place before `_SUCCESS` is written.

**Test.** `test_g1_…` in `tests/bugs/`.

**Cost.** One more request for each part.

**Second try.** Five exports each of CSV and Parquet, to a disk and to a bucket, beside three readers. In the
bucket, writes were cut, lost or refused at random. Every export was confirmed, and had all its rows.
