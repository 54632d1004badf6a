# c29: Iceberg's manifests and delete files took any amount of the coordinator's memory

**How it showed.** A manifest or a list of 2 MB was inflated to 2 GiB before it failed. A delete file with one long path in
a dictionary and a manifest of 2 GiB were not refused for their size either.

**Cause.** They were read whole, and decoded outside any sandbox.

**Fix.** A manifest or a list may have 256 MiB, and a delete file 1 GiB. Each is decoded in a sandbox, and may take 128 times
its size. Beyond that, all files of a version share 512 MiB (`iceberg/memory.rs`). The error is `54000`. The crate decodes on
its own threads, so a manifest is decoded once before it gets it.

**Test.** `test_c29_…` in `tests/bugs/test_files.py`.

**Cost.** Each manifest is decoded twice, when a version of its table first needs it.
