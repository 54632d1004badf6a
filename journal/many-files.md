# Tables of 100,000 files

A slice names rows by position, so the planner needed every file's footer before the first task. From
a bucket that is 100,000 requests, after a listing of 100 pages that each wait for the one before.

## Footers

| Option | Cost |
|---|---|
| Read them all, 256 at a time | At least 12 s at 30 ms a request, on each coordinator, after each restart. |
| Keep them in the catalog | New files are still unknown, and the catalog grows with the lake. |
| Slices of whole files, as a second kind of slice | Every pivot that cuts a slice would need a second case. |
| **Give an unread file a nominal count of rows** | The worker scales each range to the true count. Any cut still covers the file once, so no pivot changes. |

Only the last was built. Its price is that such a count proves nothing to the planner, and that a
conflict of types is found by a worker. CSV files use the same device, with bytes for rows.

## The listing

When a page is full, the keys after it are cut at guessed points and listed together. Listing folder
by folder would do nothing for a flat table. It is used only where a filter rules out most folders, so
tables are now listed after the query is optimized, and not before it is planned.

## Measured

`scripts/python -m benchmarks.many_files`: files of 100 rows, 30 ms a request, a coordinator that has
just started. One run, on a busy machine and a partly optimized build.

| 100,000 files | `CREATE` | Planned | Requests to plan | Answered |
|---|---|---|---|---|
| On disk, in one folder | 0.30 s | 0.39 s | | 1.1 s |
| On disk, in 1,000 partitions | 0.38 s | 0.39 s | | 1.1 s |
| On disk, one partition of those | | 0.07 s | | 0.05 s |
| In a bucket, in one folder | 1.9 s | 0.92 s | 231 | 28 s |
| In a bucket, in 1,000 partitions | 1.7 s | 0.77 s | 150 | 21 s |
| In a bucket, one partition of those | | 0.22 s | 103 | 0.26 s |

The full scans of the bucket make a request a file, at 3,600 to 4,700 a second. The workers allow
1,024 at once, which would be 34,000. We think that the limit is the Python server, and did not check.
