# g3: an Iceberg manifest that was cut at the end of a block passed as a shorter one

**How it showed.** Rows were missing, or deleted rows came back.

**Cause.** Such a file is valid Avro.

**Fix.** A manifest must have the length or the count of entries that its list gives, since writers get either
wrong. A list with no manifests is refused if the snapshot's summary has files.

**Test.** `test_g3_…` in `tests/bugs/`.

**Cost.** The manifest list is read once more for each version of a table.

**Second try.** Manifests and the manifest list of a partitioned table were cut at the end of every block, and
read with and without a filter. No count was wrong.

**The list itself.** Nothing in the format gives its length, and the summary's totals may be false (f9). If they
have more files than the list, and the commit was an append or added deletes, the list is held against its
parent's and what the commit added. g20 has the other commits, and a parent that has expired.
