# A second reading of the checkers and other changed tests

The reader was a model that wrote none of it. It read the changes to existing tests from `f2e18eab` to `b591469c`, and ran nothing.

**No check of an answer, a lost change or a leak was loosened. Several checks that a case occurs were.**

| Change | Verdict | What that means |
|---|---|---|
| Checkers go on for up to 60 more faults | Weaker in the checks marked `@coverage`, as strict in the rest | A sample of 6 faults may have 66, and does not say so. A product that retries, pivots or takes over a tenth as often can pass. No violation is tried again. |
| `loads` sends bursts of 16 inserts | Weaker for gathering, stricter for what gathered inserts must keep | It passes if only bursts are gathered. The workload changed after a failure whose cause [is not known](failures-by-chance.md), and that run would now probably pass. |
| `test_hot_keys` has 60 seeds, not 12 | Weaker | A split by key that is five times as rare passes as often. Every answer is still checked. |
| `pivot_chaos` pauses less often from 48 stages on | Weaker | With 2,200 stages it pauses at one call in 46, and a bug at the others can be missed. `test_r1` keeps its limit, but has less to do. |
| The catalog simulation's excuse for a missing proof | Weaker in one case, stricter otherwise | A refusal where a quorum stayed behind was `Stuck`, and now passes. It was widened to fit three seeds. The history must now be forced and later, and no change may be lost. |
| `test_profile` counts `parcel`, not `note` | Weaker, slightly | The assertion is the same, with more margin. That query no longer tests the timing of distinct texts. |
| The steady feed waits for at most 8 files, not 7 | Weaker by one file | The old bound was wrong. It still needs a compaction. |
| Stand-ins apply ranges of keys, filters above a scan and turns in heartbeats, and have the real allocator | The same limits, on less work | They follow real workers more closely. But they take keys to be spread evenly, so a wall that needs skewed keys can be missed. Earlier figures are not comparable. |
| The cutter's proptest draws a stretch | Stricter | It has the same assertions on more kinds of input. Half of its cases are unstretched. |
| The simulation's refused replicas, and its trials of restored catalogs | Stricter | It has a new scene and a new mutation. The scene draws random numbers, so a seed that reaches it goes on differently. |
| The exchange's tests use the new routing hash | As strict | The old figures remain, and there are new ones. |
| The Python example comes from the manual | As strict | The assertion is the same. |
| A renamed Iceberg table, `RESTORE CLUSTER`, replacing a backup, `p40` | As strict | They expect behaviour that was changed on purpose, and as exactly. |
| `tails.rs`, the refused client's search, `s39`, `id1`, `pol5`, the factor of double counting, the model of deletes, policies against PostgreSQL | Stricter | Bounds are restored or cases added. Several known issues have become plain tests. |

To restore the first four: bound how rare each case may be over many runs, keep a run of `loads` without bursts, and pause one large query at every step.

## The product

The changes to the catalog, backups and policies were read, and most of those to the scheduler and the exchange. Most of the planner's were not.
Nothing was seen that loses data, gives a wrong answer or hangs. One possible leak was not reproduced:

`is_still_there` in `iceberg/arrival.rs` takes a 401 or 403 for a rename. Suppose that a table has two names, as when its catalog is attached twice,
and the first is refused just when the second is found. The first is then marked as moved. Once it answers again it counts as an unknown table,
and gets its schema's default privileges, which undoes a `REVOKE`. Its policies stay. It was then reproduced, and [is mended](row-policies.md).

## Three later changes

Another model, which wrote none of them, read these.

| Test | Verdict |
|---|---|
| Four queries that fill the disks | **Weaker.** Every answer is still checked, but the disks need fill in only one of ten rounds. |
| A restore that can never fit | **Weaker.** It now waits for the disks' report, and so avoids a real fault of the product. That fault is among the known issues, with no test. |
| The width of long texts | It was new, and had never passed. It now tests generated text, which is what the product measures. `VALUES` is among the known issues. |
