# Reading from an object store

The aim: with 30 ms on every request, the freight joins take at most 1.5 times as long as with none.
The scan reads a page at a time, on the thread that computes, and a query is a chain of short stages:
list, scout, build, probe. At scale 10 most take 100 to 400 ms, so five round trips are too many.

## Which reader

| Option | Why not, or why |
|---|---|
| The `parquet` crate's async reader | A second scan to keep right. Ours has its own late columns and splits huge pages. |
| Download whole files | A join reads a few columns of many. |
| **Fetch ahead, and let the same decoder read from memory** | One scan. What was not fetched is read on the spot, so a refusal of memory costs only time. |

The first two were not built. Local files go through the same trait, with reads that are ready when
they return. In a `perf record` of four workers over the 30 freight joins on local files, the new code
had 69 of 36,041 samples. No build from before was timed beside it.

## What each step gave

`scripts/python -m benchmarks.bucket --scale 10 --repeats 2`: four workers of three cores, and
`harness/folder_store.py` as the store. The build was only partly optimized, and other work kept the
machine's 32 cores at a load of 25 to 55, so one query's ratio can be off by a third. Between the
second row and the third, the planner also learned to leave out row groups.

| Design | 0 ms | 30 ms | Ratio | Added to the median query | Geometric mean | Over 1.5 |
|---|---|---|---|---|---|---|
| Fetch ahead within a task (03c1c1e) | 13.5 s | 21.7 s | 1.61 | 255 ms | 2.00 | 21 of 30 |
| And three tasks a slot (018b987) | 9.9 s | 15.5 s | 1.56 | 165 ms | 1.95 | 22 |
| **And short slices' bytes are kept** (871792e) | 12.2 s | 15.4 s | **1.26** | 94 ms | 1.45 | 11 |
| The same, cold: every ETag is new to each query | 12.2 s | 19.2 s | 1.57 | 235 ms | 1.93 | 21 |

So the suite as a whole meets the aim once footers and small tables have been seen, and misses it
cold. Single queries miss it either way: a lookup of 17 ms takes 50, of which 30 are the listing.

Fully optimized and on a quieter machine, the engine's own time is half as long and the waits are not,
so [the ratios are worse](earlier-benchmarks.md#other-figures): 1.41 warm and 2.17 cold.

- **Three tasks a slot**, in three waves and not five, so that a short stage is sent all at once and
  waits once. Only a slot's worth of them decode at a time, or they would all end together and then
  all wait together.
- **Keeping bytes** helps because this benchmark repeats itself. So do analysts, but only in what we
  keep: scouts read the same places every time, and small tables are in every join. Slices of over
  131,072 rows are never kept, and a pass still made 8,159 requests, against 9,903 without.

## What was rejected

- **Keeping the listing.** It would save a round trip, and make a new file invisible for a while.
- **Fetching for later stages when the query starts.** It is the only cure for the cold case. But
  runtime filters later rule out most of those bytes in just the short queries that it should help,
  and slices would have to go where the bytes are. It was not built.

## Wrong guess

That more tasks would be enough. They hide the waits inside a stage, which is most of the cost of a
long query, and none of the waits between stages, which is all of the cost of a short one.

## Counting round trips

A busy machine hides 30 ms in its noise. So we set the delay to 250 ms, logged the store's requests,
and counted how many waves of them each of the 30 joins waited for. Two kinds were needless.

| | Warm | Cold | Requests, cold |
|---|---|---|---|
| Before | 104 | 301 | 12,774 |
| The coordinator hands a worker each footer with its first slice of that file (e6f6e33) | | 185 | 10,756 |
| And a fourth task a slot may wait (4f9d31f) | 96 | 159 | 10,736 |

- Each worker fetched each footer that the coordinator had just read, in every stage that met a new file.
- A scan was cut for 36 places, and whole row groups made that 41 slices. The last five waited alone.

A small file is all in its tail, and at first workers took its rows from there too. That answered a
query whose worker the store would have refused, so now only the footer is used, which costs a few of
the round trips above again.

## Left

Of the 159, 30 are listings and 30 the coordinator's footers. Nearly all the others are one for each
scan that waits for another, so only fetching for later stages can remove them. Starting a query on
the last listing, and holding its rows until a new one agrees, would hide the first 30. It needs a
query that can begin twice under one id, and was not built.
