# lak16: inverted bounds in a manifest list skipped rows

**Found by.** A lead of the independent test of files. The list was changed for the test: no writer is known to do this.

**How it showed.** With the least and the most of a manifest's partition values swapped, `k = 5` found nothing.

**Cause.** Inverted bounds were doubted in footers and in manifests, and not in the list.

**Fix.** A snapshot whose list has any is planned without a predicate. Footers still rule out row groups.

**Cost.** One pass over the list for each snapshot.

**Test.** `test_lak16_…` in `tests/lake/test_iceberg.py`.
