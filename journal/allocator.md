# The allocator's options

Operators free and allocate buffers of megabytes all the time. jemalloc by default returns the
largest to the system at once, and gives each thread an arena whose free pages no other can use, so
the next buffer faults in page by page.

`scripts/python -m benchmarks.allocator` runs TPC-H at scale 10 once on four workers of three slots
for each option, in turns. The machine was busy with other work, so these are the workers' own
counts and CPU seconds, from one run.

| Options | Page faults | User | System | Peak of one worker |
|---|---|---|---|---|
| jemalloc's defaults | 1,980,260 | 67.5 s | 16.9 s | 360 MiB |
| Large buffers kept, 4 arenas, returned after 5 s | 1,642,940 | 67.9 s | 15.5 s | 413 MiB |
| The same, with huge pages | 327,728 | 63.5 s | 54.5 s | 426 MiB |
| **4 arenas, 60 s** | 937,789 | 67.9 s | 13.4 s | 413 MiB |
| 1 arena, 60 s | 1,609,522 | 73.1 s | 16.1 s | 320 MiB |

We took half the faults and 4% less CPU for 15% more memory. That 4% is close to the noise.

- **Five seconds was the first guess**, and gives back most of the gain: pages go in the pauses
  between queries, and taking turns makes those pauses long here.
- **Huge pages looked like the cure**, and do remove most faults. But their system time was 19.3 s
  in one run and 54.5 s in the next, against 13.9 and 15.5 s without. We did not find out why.
- **One arena** has the lowest peak, and is the thing to try if a worker comes near its budget:
  `_RJEM_MALLOC_CONF=narenas:1`. Nothing here was measured near a budget.

## Zeroed blocks

Later, a query that had run twenty times still spent 8% of its samples in page faults and 3% in
`madvise`. We were looking for the cost of adaptation, and blamed the sketches, which were 2%. The cause
was `calloc`: jemalloc zeroes a large used block by giving its pages back, so each faults in again, and
every other core is interrupted to forget it. The allocator now fills such blocks (`e11172b`).

The thirty freight joins at scale 10 went from 62.3 to 47.6 s of CPU, and four of them to about half
(medians of three, in turns, on a busy machine). That comparison also holds a cheaper sketch, the
worker's turns, and fewer slices for a guessed fan-out; we did not take them apart. On a quiet machine
TPC-H at scale 30 showed no gain over the baseline, and the freight joins were not timed there.
