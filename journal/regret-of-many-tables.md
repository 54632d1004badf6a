# Why did some lies still cost twice the time?

**The problem.** A join of 21 freight tables took up to 2.3 times the processor time under a lie, and freight 26 and 30 took 1.7 and 2.0 times, although the footers and the samples had corrected every row count before any work began.
All figures are single runs at scale 10 on a machine with a load of over 100, so the bytes are firmer than the times.

| Cause | Change |
|---|---|
| **A key was taken for a reference.** In a table that has outgrown its statistics, `shipments.shipment_id` might refer to the 4.2 million values of `invoices.shipment_id`. Their join was then put at 10 million rows, not 4.2, and so seemed to drop nothing. | A sample now proves more. If each place has a narrow range of its own, the values are in order, and the sample has its share of them. If they never repeat and their range is about the table's rows, they are its own numbers. No count of values is trusted in a table that has outgrown its statistics. |
| **A shuffle that was never meant.** A join in place that should be a broadcast is a shuffle until its build side has sealed. The join above took that for a loss of order, and so made a fetch of late columns look worthwhile. | Such a join is marked, and keeps its order in the estimates. |
| **The greedy pass joined a large table to all of its small ones first,** since each of those joins is cheap. The dear join that drops four rows in five came last. | A second pass joins the pairs with the fewest rows first, and the cheaper tree wins. |
| **Nine empty slices outvoted a sample.** Rows that pass a filter often lie together, and a slice was believed by its rows. | A slice and a place of the sample each have one vote on the part of the scan that has not run. This was shown only in `planner/src/tests/samples.rs`. |

| MiB shuffled by the 21 tables | True | `too_small` | `inverted` | `mix_1` | `too_large` |
|---|--:|--:|--:|--:|--:|
| In no order, three workers: before | 552 | 1,359 | 1,359 | | |
| With all but the second pass | 534 | 501 | 501 | 837 | |
| With it | 638, 729 | 611, 602 | 501, 485 | 837 | |
| In order, four workers: before | 538 | 291, at 2.1 times the processor time | The same, at 2.3 | | 689 |
| With all but the second pass | 538 | 538, 553 | 538 | 177 | 1,073, 689 |
| With it | 177 | 177 | 177 | 177 | 982, 953, 431 |

Freight 26 now takes the same processor time under `too_small` as under the truth, and 30 shuffles nothing under `too_large`, where it shuffled 294 MiB.

The second pass is a close call. It doubles the search of a graph of over nine tables. On 300 random trees of 10 to 25 tables, the first pass alone was over 1.5 times the better of the two once, at 1.9, and the second alone never, at 1.4 at worst.
The commit "Try a second greedy pass for large join graphs" has that experiment.

**A wrong guess.** False counts of values that outlive the footers' correction were blamed. Samples already refuted those. What they could not do was to prove that a key is one.

**What stands in the way.** Under `too_large` the 21 tables in order still take 1.9 to 2.6 times the processor time. The first order differs there, and a condition on two dates is estimated at a seventh of its rows, so the
plan changes again after work has begun. Why the first order differs was not found.
