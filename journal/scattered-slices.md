# What happens to a slice whose keys are scattered?

**The problem.** [On 999 machines](on-999-machines.md) a join that takes 4 s in place was stopped at 100. After 2 s one slice needed more build files than a task can be told of, and
the planner turned all that was left into a shuffle. One small file was enough. A file of under 512 rows recorded no gaps, so two rows with distant keys spanned all the keys between them.

| Option | Verdict |
|---|---|
| Keep gaps in small files too | Built. It mends up to four clusters of keys. Ten random keys still span the table, so it is not enough. |
| Give the task the whole table | Not built. The list does not fit a worker's memory, and one core would read what the whole cluster should. |
| **Retire that slice alone, and pivot when nothing else is left** | Chosen. It needs no new kind of plan, since a halt keeps any uncommitted slice. |
| Pivot once 5% of the rows are set aside | Not by itself. Scattered slices fail at their first key, long before their neighbours commit, so a table with a scattered fifth would leave its place at once. They must also be most of the slices tried. |

A slice can have four seconds of good rows beside the wide file. Those would be too many for a runtime filter, and the whole build table would be shuffled after all.
So the sections that span over eight times the keys of the slice's median row stay aside, and the others become a new slice of the same stage.

A slice that reads too much was judged against four times a slot's share of the build table. At 7,680 slots that is 52,000 rows of a table of 100 million, or under a millisecond of work, and it
halted the stage even if the slice had already committed. Now the bound also has the time of a restart in it, and passing it only sets the slice aside.

**What stands in the way.** Rows that are set aside cost one more scan of the build table, through a runtime filter. To read only their files, the task would have to report its keys, as a lookup does.
