# c22: lasting damage to spill files ends a query (open)

**Showed.** In the `spills` scenario of [the check](../../tests/promises/README.md), seeds 1206 and 3111, spill files were damaged
on all workers for a long time. One query of each run ended in XX001 after 12 tries. No row was wrong.

**Cause.** Since c1 a damaged spill fails its task, and a slice gets a bounded number of tries, however soon they follow each other.

**Not tried.** A pause between such tries would outlast a short spell. Some bound must stay for a disk that never heals.

**Test.** `test_c22_a_query_outlasts_a_spell_of_damage_to_its_spill_files`, which is expected to fail.
