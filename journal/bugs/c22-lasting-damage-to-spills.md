# c22: a spell of damage to spill files ended a query

**Showed.** In the `spills` scenario of [the check](../../tests/promises/README.md), seeds 1206 and 3111, spill files were damaged
on all workers for a long time. One query of each run ended in XX001 after 12 tries. No row was wrong.

**Cause.** Since c1 a damaged spill fails its task. A slice got 12 tries, and the pauses between them add up to 15 s.

**Fix.** A slice that fails by damage, or because an output cannot be read, gets 18 tries. The pauses then add up to the
45 s for which a silent holder is waited for too. A bound must stay for a disk that never heals.

**Test.** `test_c22_a_query_outlasts_a_spell_of_damage_to_its_spill_files`.

**Cost.** Where no worker's disk or link ever heals, the error comes after 45 s and not 15.

**Second try.** Spill files were emptied or had bits flipped for 8 s under a staged scan, a giant median and a sort of large values. All six answers were right.
