# The join's table

## The problem

DataFusion's hash join cannot spill, keeps its match state inside the table that tasks would share,
and cannot hand over the build rows that it matched. So the join is ours, and it had to be no slower
than the one it replaces.

## What was built

Integer keys, however many, are packed into one code from the ranges that they really have. The
spread of the codes chooses the layout:

| Codes for each row | Layout | A lookup |
|---|---|---|
| up to 4 | direct: a slot for every code | one load |
| up to 64 | ranked: a bit for every code, and a slot for every set bit | one load to miss, two to hit |
| more, while code and row fit 64 bits | packed: four-slot buckets that hold the whole code | one load, no comparison of keys |
| anything else | hashed: the same buckets with 32 or more bits of the hash | one load, then the keys |

Duplicates are listed group by group, not chained. If two keys collide in the hash, the build notices
and that table compares keys for every pair, so the lookup loop has no case for collisions.

## Measured

16 million probe rows in random order, one thread, build included, best of three in processor time:

```
_RJEM_MALLOC_CONF=oversize_threshold:0,narenas:4,dirty_decay_ms:5000 \
    cargo bench -p pivotwell-operators --bench join
```

These are of `6ea34db`, built incrementally. **The machine had a load of 40 to 100 on 32 cores**, and
the same case took up to 2.7 times as long in one run as in another. Read across a row, and
distrust any ratio under 1.5. DuckDB was not measured.

| Case (ms) | Ours | DataFusion 55 | Ours in 32 MiB | Ours with `thp:always` |
|---|---|---|---|---|
| dense 10k | 72 | 99 | 63 | 72 |
| dense 4M | 772 | 1,041 | 1,949 | 597 |
| thinned 400k, 10% hit (ranked) | 369 | 676 | 369 | 346 |
| sparse 400k, 10% hit (packed) | 558 | 652 | 435 | 453 |
| thinned 4M (ranked) | 1,488 | 5,854 | 1,697 | 1,275 |
| sparse 4M (packed) | 1,198 | 5,656 | 1,855 | 759 |
| random 10k, 10% hit | 190 | 197 | 195 | 181 |
| random 4M | 2,264 | 5,629 | 2,579 | 1,163 |
| two integers 4M | 1,189 | 7,349 | 2,694 | 824 |
| short text 100k | 833 | 2,064 | 1,131 | 783 |
| long text 1M | 6,447 | 7,791 | 8,107 | 4,655 |
| 4 a key 4M | 4,249 | 9,139 | 5,351 | 2,913 |
| outer 1M, 50% hit | 786 | 1,271 | 1,543 | 704 |
| probe semi, 4 a key | 689 | 3,802 | 1,866 | 633 |
| build anti, 4 a key | 587 | 4,898 | 1,831 | 404 |

In 32 MiB the builds of a million rows or more spill both sides whole, to files that stayed in the
page cache. That cost 1.1 to 3.1 times the time in memory. No part is kept in memory while the
others spill, so a build that misses by a little pays as much as one that misses by a lot.

## Wrong guesses

- **That a lookup without branches is fast.** The first ranked lookup (`94b9532`, "Join every kind
  of join, in memory or on disk") counted bits for every probe row in the loop that loaded them, and
  lost to DataFusion: 1,306 ms to 859 on "thinned 400k". Loading in a loop of its own and ranking only
  the hits (`6ea34db`, "Look up keys in tight loops, and rank only those that are present") took 369.
- **That ranking always beats hashing.** When every row hits and neither fits the cache, it lost:
  1,488 ms to 1,198. It is kept for the usual case of a filtered side that most rows miss.
- **That prefetching long strings would help** before comparing them: 6,809 ms with, 6,690 without.

Huge pages look worth up to a half on large tables. They are not switched on, because their effect
on peak resident memory has not been measured.
