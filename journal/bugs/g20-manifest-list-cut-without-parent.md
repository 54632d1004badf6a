# g20: an Iceberg manifest list that is cut between two blocks can pass as a shorter one (open)

**How it showed.** A list lacks its last manifests, and its parent's list is gone. The table has fewer rows,
with no error.

**Cause.** Such a list is valid Avro, and nothing in the format gives its length.

**Fix.** None for this case. g3 refuses a list that is empty, or that has fewer files than its parent's and
what an append or a commit of deletes added.

**Test.** `test_g20_…` in `tests/bugs/`.

**Cost.** None.

**Left.** Only the summary's totals are left to go by. They are carried on from commit to commit, and writers
get them wrong (f9), so a refusal by them would bar whole tables for good.
