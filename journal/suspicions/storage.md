# Storage: what had only been suspected

| Suspicion | Verdict |
|---|---|
| A write is confirmed though no holder has heard of its commit, so an old catalog would delete its files. | True, and fixed with p8. A commit now waits for its holders and most disks, and gives 08007 if no witness at all took it. `test_p8_…` |
| A copy whose reads fail with another error than `EIO` stays listed for good. | True, and fixed with s24. `a_copy_that_the_file_system_will_not_read_is_damaged` |
| Two copies that are damaged in different blocks are both given up. | True, and fixed as s26. `test_s26_…` |
| The folders above a new export are not synced. | True, and fixed as f1. `test_f1_…` |
| Nor are those above a worker's new `--dir`. | True, and fixed with s9. `test_s9_a_new_folder_is_synced_into_those_above_it` |
| A commit to SQLite can be read before it is synced. | True, and fixed as s27. `test_s27_…` |
| `DROP TABLE … CASCADE` commits twice, and can fail with the table gone. | True, and fixed with s23. It is two edits of one transaction, which `tests/test_transactions.py` rolls back. |
| A `ROLLBACK` after 08007 reports success. | True, and fixed with s23. `test_s23_a_rollback_after_…` crashes PostgreSQL inside the commit. |
| The files of a dropped table that a query still reads do not keep a worker from being `retired`. | True, and fixed with s5 and p4. `test_s5_a_worker_is_not_retired_…` |
