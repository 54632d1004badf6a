# Rehearsing the scale benchmark for a thousand machines

Seven of its steps had not been run since joins in place came. We ran all steps on eight to ten workers, each in a network namespace of one shared machine.
None failed, but several no longer tested what they claimed.

| Found | Change |
|---|---|
| The wrong-way broadcast turned to a join in place, and moved almost nothing. | It also runs on scattered keys. There the broadcast is refused after 64 MiB, and both tables are shuffled. |
| Pivots in mid-stream were tested only under `pivot_chaos`. | A second streamed query pivots from real counts. |
| Only answers were checked. | So are the count of streamed rows, a logged pivot for each plan version, and each worker's peak memory. |
| A query that timed out left no profile. | It is saved too. |
| After a lie, a step analyzed all tables again, which took 83 s on 2 TB. | It analyzes those that it joins. |
| The probe opened every link at once, which may have [broken the network](first-runs-on-separate-machines.md#a-thousand-machines). | Each machine tries 64 peers. Its rate is therefore not comparable with earlier runs on more than 65 machines. |
| 32 clients cannot send 2,000 lookups a second if each takes 19 ms. | 128 clients in four processes sent 2,434 a second to nine workers. They used 0.7 cores, and the coordinator 5.0. |

## Pivots in mid-stream from real counts

We tried five streaming queries, with true and inverted statistics, and with and without samples. Left to choose its first plan, the planner made every
pivot before the first row. Forced to start in place on `customer_id`, which lies in no order, the join streamed a slice or two and then turned to a shuffle.
That depends on timing, so the query also begins with a small branch of a `UNION ALL` that streams at once. A pivot after only those rows is the weaker evidence,
and the report counts apart the pivots of joins that had committed slices.

## The totals

Each machine works out its part after the probe. The coordinator's machine waits for 97% of them, and works out the rest while the tables load.
With 999 pretended machines, of which four never came and ten died on the way, the probe and the totals took 64 s.
