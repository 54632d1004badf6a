# Groups that need no shuffle

**The problem.** `scans` is in the order of `shipment_id`, and grouping by that still shuffled a partial group for each shipment.

| Option | Outcome |
|---|---|
| Cut slices by ranges of keys | Not built. Slices would overlap in positions, which every halt relies on, and NULL keys would need a second scan. |
| Two scans: one for the keys that a slice owns, and one for the rest | Not built. With NULLs in every row group, the second reads the whole table, and any join below runs twice. |
| One scan with two outputs | **Chosen.** The second output is handled as a join's marks are, so the ledger, recovery and limits needed no new rule. |

Rows are diverted before the partial aggregate, so own keys pass through one hash table and not two. The price is that NULL and hot keys are written out row by row, before they are grouped where they lie.

Only the first stage that runs a diversion may own keys. After a swap of sides, for example, some rows of a key may have been diverted while others are still to come. So every later stage diverts all rows, which is always right.

**Measured** at scale 12 on six workers, with 1% of disorder, as the mean of two runs on a crowded machine with a partly optimised build. The comparison is the same program with `adaptive = off`.

| | MB shuffled | Processor seconds |
|---|---|---|
| `scans` grouped by `shipment_id` | 283 to 68 | 3.17 to 2.56 |
| `count(DISTINCT shipment_id)` of `invoices`, 30% NULL | 35 to 18 | 0.67 to 0.45 |
| `rank()` over `payments` by `invoice_id` | 78 to 0.0 | 1.22 to 0.97 |

**Open.** One small file with wide bounds, as an `UPDATE` of scattered rows leaves, contests every key, and the query then shuffles as before. A pivot costs the rest of the stage its proof, and its rows are then stored ungrouped.
Groups and windows after a shuffle whose hot keys were split still shuffle all of their rows again. The simulator covers groups but not windows, which `tests/test_own_keys.py` covers under `pivot_chaos`.
