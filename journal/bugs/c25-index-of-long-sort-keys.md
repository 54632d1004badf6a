# c25: the index of sorted exchange files was a hundredth of them

**How it showed.** By reading. Each block of 32 KiB kept up to 256 bytes of its first key in memory, which is not
reserved. The documents said a thousandth. It was not shown on a worker, which would take tens of gigabytes of disk.

**Cause.** The key was cut at a fixed length, however little of it was needed.

**Fix.** A block keeps only as much of its first key as tells it from the last key of the block before.

**Test.** `c25_…` in `crates/operators/src/exchange/disk.rs`, and the tests of key ranges beside it.

**Cost.** One more key is encoded for each block. Keys that agree in their first 256 bytes still take that much, and
`docs/memory.md` says so.

**Second try.** Keys of 64 KB to 3.8 MB were sorted on 192 MiB. The index held, but the samples of the keys did not: [c35](c35-samples-of-long-sort-keys.md).
