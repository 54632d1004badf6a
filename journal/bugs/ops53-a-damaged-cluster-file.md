# ops53: a flipped bit in a worker's `cluster` file made it exit

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** The worker said that it belonged to another cluster, and its hint advised emptying its folder. A file of zeros did the same.

**Cause.** Any text in the file was believed to be a cluster's id.

**Fix.** The id is random, so 28 of its 36 characters tell it from any other. A worker joins the cluster that matches so far, and writes the file again. With fewer left, the file counts as missing.

**Not chosen.** A checksum, as in [sto4](sto4-a-flipped-bit-in-a-stamp.md). It would not cover the files of earlier versions, and a damaged worker would join any cluster, also an empty one.

**Cost.** None. No format changed.

**Test.** `test_ops53_…` in `tests/bugs/test_catalog.py`.
