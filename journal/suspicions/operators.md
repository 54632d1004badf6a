# Operators: what had only been suspected

| Suspicion | Verdict |
|---|---|
| A scan's dictionary on disk can be damaged unseen. | No longer. It is read only through `SeekableSpill`, which verifies each block of 4 KiB. `test_o1_a_damaged_dictionary_on_disk_gives_no_wrong_answer` flips a bit of it, and empties it, while it is scanned. |
| A damaged offset in a spill file can lead a read outside its buffer, since validation is skipped. | No longer. `Spill::read_stream` is the only reader that DataFusion gets, and it hands out no block before its checksum agrees. `c1_damage_to_a_spill_file_is_the_workers_failure` damages the first byte, the last, and the length. |
| q9 also reaches joins of system tables. | They take the same path, `compile/local.rs`, which q9 mended. Two outer joins of `information_schema` that pad a constant, one sorted and one grouped, agree with PostgreSQL. |
