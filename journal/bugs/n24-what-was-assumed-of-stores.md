# n24: stores and catalogs that follow their own documents were refused

**How it showed.** Renewed S3 keys were never read. A directory bucket, a key with `//` and a large export to a store that wants equal parts gave 58030. An Iceberg catalog's
`Retry-After` was ignored, and an unknown transform gave 0A000.

**Found by** a reading of the services' documents.

**Cause.** The code assumed what the usual servers do.

**Fix.** Keys from `~/.aws` are read again, at most ten times a second. A listing whose page is in no order goes on by its token alone. Parts are equal up to 24 GiB.
`Retry-After` is obeyed for up to 20 s in all, without a new login. An unknown transform is read as `void`, which rules out no file.

**Cost.** The parts of one file of hundreds of GiB are up to twice as large as before.

**Two slashes.** `object_store` has no path for such a key, so it was at first refused by name. Now listings show the library a filler between the slashes,
which is taken out of each read before that is signed again (`empty_parts.rs`). The filler sorts elsewhere than a slash, so ranges of a listing compare the stored keys.

**Equal parts.** An upload has at most 10,000 parts and its size is not known when it begins, so any one size sets a limit, and takes twice itself of memory.
Parts of 64 MiB would have charged every export for a few, and still ended at 625 GiB. So parts still grow after 24 GiB. If the store then will not join them, and the key is
known to be as it was, the export runs once more, in equal parts for the size that it now knows (`part_sizes.rs`). On such a store it takes twice as long,
a two-thousandth of the file's size in memory, and two rows of the history, of which the first has failed.

**Left.** A location that is typed with `//`, or that Iceberg's metadata gives so, is still 22023.

**Tests.** `test_n24_…` in `tests/bugs/test_other_stores.py`. `n24_…` in `part_sizes.rs` has the sizes. The suite does not run the second export, which takes 50 GiB.
It was run once, with 27 GB and a local server that wants equal parts: 5,108 parts were refused, and then 4,000 of as many bytes in all were taken.

**Second try.** Renewed keys, 1,500 keys of which most had `//`, `Retry-After` and an unknown transform held. A pause of over 20 s is not waited for. Directory buckets and equal parts were not tried, the second for want of disk.
