# How a scan below a hiding view fails for all readers or for none

**The problem.** A scan refuses some values: a field of CSV that is no number, DuckDB's `infinity`, a time outside the day. The reader's conditions choose the rows that it decodes,
so the error let the reader search for a hidden row ([n10](bugs/n10-a-value-that-a-scan-refuses.md)).

| Option | Outcome |
|---|---|
| [Compute the view apart](isolated-views.md) | Built first. Nearly every lake table has a date, so nearly every view was stored whole, and a lookup in a large one [failed with 53100](bugs/sec11-a-view-larger-than-the-disks.md). |
| Read infinities as infinite below a view, and compute only the other views apart | Drafted. It breaks the promise that they are refused, and [leaks again](bugs/sec10-a-rare-time-in-a-hidden-row.md) for nanoseconds, times of day and Spark's old calendar. |
| Test the reader's conditions in the view's own stage, above a fence | Not built. Rows that stream out before the error, or a limit that is met before it, tell where the bad row is. |
| Have the scan's error travel with its row | Not built. It cannot help where the hiding condition reads that column, and a condition on it could skip nothing. |
| Search for such values first, and then run the plain plan | **Chosen.** It stores nothing, and statistics usually answer the search. |

The *audit* is a scan that yields no rows. It has those of the real scan's filters that the view gives it alone, so it meets every row that the real one can.
For a date or a time it asks only for the two suspect ends of the range, so manifests, zones and footers rule most of it out. An audit with no row group left is dropped while planning.
The planner keeps the audits of the columns that the plan reads, and until they have passed it launches nothing else and does not end the answer. Otherwise a guess that skipped every file would succeed.

**Cost,** not timed. The coordinator lists all files that the view's own conditions leave, whatever the reader asks. CSV and declared columns are read twice. A query with an audit to run takes no samples at its start.

**Left.** A bad value in a hidden row still fails the view, as it did. A partition's column is not audited: a folder that does not fit its table is a stated limit.
