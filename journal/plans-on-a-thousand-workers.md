# Plans on a thousand workers

## The problem

On 240 machines, `19_chain` left in place for a shuffle of 69 GB, and `20_star` shuffled 15 GB. A small cluster with a small broadcast limit repeats
neither: the price of a broadcast grows with the workers, and `vehicles` only with the root of the scale.

So `crates/planner/src/tests/at_size` runs the real planner at the real size, against workers that compute their counts from a model of the five joins.
Its filters are independent, its samples have no sketches, and it knows no time or hot buckets. **All figures in the tables are from that model.**

| MB that each worker receives, at scale 36 for each, under the true catalog and three false ones | Before | The tests' limit now |
|---|---|---|
| `01`, `03`, `09` | Under 0.1 for `01` and `09`; `03` was not counted | 0.1 |
| `19_chain` on 16, 240 and 1,000 | 10 to 15, 18 to 382, 24 to 156 | 30 |
| `20_star` | 69 to 114 | 20 |

A filter that is first sampled counts twice, since the stage waits for it twice.

## The steps, in order

| Change | Afterwards |
|---|---|
| Four together: a price for the network, rows tested against a range of keys, negligible filters always sent, a review when order is lost | Chain on 1,000: 24 to 64, and no filter of 75 MB. Star: 15 in three runs of twelve. |
| A fetch of late columns must save 2% of the scans below it | Chain on 1,000: 25 to 10 under the true catalog, but **64 to 100** under the inverted one |
| The smaller side of a shuffle runs first | Star: 14 or 15 on 240 and 1,000, and still 70 on 16 |
| Three together: a shuffle pays for the order that it ends, a new shuffle is offered filters again, a probe side waits for the range of a short build side | All within the limits |

- **The network.** On 240 machines, `09` in no order took 160 ns a row more than in place, where the prices said about 30. That is some 6 ns for each byte of a row, and
  we charge 4. The price begins beyond 16 workers and is whole at 64, since the other prices were weighed on few workers. On a fast network it is too high.
- **Lost order.** The 100 MB had the same pivots as the fault on 240 machines. A broadcast low in a chain became a shuffle, which was cheaper for that join alone, and the join in place
  above it had to follow. A review afterwards was our first cure, and came too late: the stage had begun.
- **Ranges.** Retail customers are too many for a filter, but have the upper ids, and the busy customers the lower. Where the keys that are kept are spread over all ids, a range gains nothing.

The changed plans also led the simulator to a deadlock. A query that had made room on the disks waited for one that was queued for its place.

## Open

- `20_star` still shuffles every retail customer's key, and `19_chain` sends each of 1,000 workers up to 14 MB of vehicles.
- Freight 18 at scale 10 reads all 30 million scans, though a filter has ruled out every file of their build table in place. No estimate learns that.
- Freight 05, 13 and 27 join nothing in place, so that is not why one comparison found them slower.
- With no statistics, the triangle of seed 2014 is driven by another table, and makes 1.45 times the rows. Five runs gave the same counts.
