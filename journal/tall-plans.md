# Plans that are hundreds of joins tall

A chain of 200 `EXCEPT ALL` planned for 12 s. We took it for a statement that could not be cancelled.
Its timeout did answer in time, though the thread went on. `perf` showed something worse: a third of
the time was on the scheduler's thread, which plans again at every checkpoint, and serves all queries.

So we tried other long chains within the limits, on a table of 25 rows. 255 full joins held that
thread for 106 s, and a timeout of 25 s answered only then.

| Option | Why not, or why |
|---|---|
| Ask the supervisor, as the dialect does | It reads a clock. The planner must take the same steps when a journal is replayed. |
| Count the planner's steps, and fail | Repeatable, but it fails a query that runs in seconds. The console also asks for estimates, which must not count. |
| Remember estimates | The plan and the counts change under them at every checkpoint. |
| **Gather a plan's columns into one list** (bc98b7e) | A set was built anew at each level. |
| **Above 32 levels, take the largest source for the estimate** (116846c, aa45a44) | An estimate changes only speed, and one that has come through 32 joins is a guess anyway. |

Processor seconds on the scheduler's thread for the whole query, from `/proc`, single runs on a busy
machine with a partly optimized build. The last column is the longest that a lookup on another
connection took meanwhile.

| Chain | With one list | And rough estimates | A lookup, s |
|---|---|---|---|
| 250 `EXCEPT ALL` | 1.8 | 0.5 | 0.09 |
| 200 `EXCEPT ALL` of 30 columns | 12.6 | 0.5 | 0.08 |
| 255 left joins, all columns | 3.5 | 1.0 | 0.31 |
| 250 `EXISTS` | 5.1 | 1.2 | 0.18 |
| 255 full joins | 106 | 4.1 | 1.6 |
| 900 `UNION` | 17.6 (when only joins counted as levels) | 5.5 | 1.0 |

The chain that we began with takes 0.6 s in all, from 12.7.

Weighing running joins again brought the square back: 200 chained `EXCEPT ALL` took over 230 s. Copying the plan once,
and not at each level, made that 36 s. Leaving joins that wait for more than 16 aggregations or sorts to a later review made it 2.

## Left

Nothing bounds a step of the scheduler by the clock. The limits on a statement do, by these figures,
and a shape that we did not think of could do worse than 1.6 s.
