# Our own exchange

## Why not Ballista's

A trial of Ballista 55's shuffle, before any of this was written, found that:

- its reader lost 5,058 rows of a truncated file without a word, hung on a paused producer for the whole 90 s of the trial, and took 9 s to report a dead one;
- its block server sends 328 bytes of the next bucket, which only that lax reader tolerates;
- its writers keep a core busy after they are cancelled, and fail to spill 4,096 buckets with 1,024 open files.

That rules out the reader and the writer. We meant to keep the layout, one data file and an index, and gave it up for three reasons. It has no place for checksums. It puts even 50 rows on disk. And each bucket is a message of its own, while all our exchanges have 4,096 buckets, so that any two can be joined: a bucket of a small output would be mostly header.

So an output is a list of *runs*, each one batch in bucket order with a small index. Any range of buckets is one stretch of each run, and the holder merges the stretches of all its outputs into full pages.

Runs hold *flat* types: string views become plain strings on the way in, and views again at the reader. The plan had been to compact views at every hop. Flat strings need that only once, and are smaller: 100 MB of the benchmark's string rows are sent as 74 MB. The plan had also been to hand local readers slices without copying. A slice reports its whole buffer to DataFusion's memory accounting, and pins it, and the copy costs only 23 to 35 ms for 100 MB.

## What it costs

These figures are of plain rows. Most are now [packed](#packing).

`cargo run --release --example exchange`, in milliseconds of CPU for 100 MB. The machine's 32 cores had a load of 50 to 100 from other work, and repeats of a figure differed by up to a factor of two. Trust only large differences.

| Rows | Write, sorted | Write, hashed | Local read | Remote read by 16 tasks | 256 | 4,096 |
|---|---|---|---|---|---|---|
| Integers, in memory | 407 | 126 | 24 | 171 | 348 | 1,505 |
| One key in half the rows | 254 | 98 | 23 | 144 | 303 | 2,272 |
| Strings | 340 | 303 | 35 | 197 | 226 | 1,698 |
| Integers, on disk | 516 | 420 | 149 | 370 | 1,275 | 9,746 |
| One key in half the rows | 664 | 451 | 143 | 248 | 356 | 2,927 |
| Strings | 550 | 434 | 81 | 229 | 324 | 2,585 |
| *Ballista's sort shuffle, on disk* | | *892* | | *224* | *170* | *265* |

Ballista's row is from the trial, and is only a rough guide: other rows, a quiet machine, wall time, and one request a worker for the reads. Its write is into 4,096 buckets (609 ms into 16), and includes a scan of 148 ms. Our remote read counts the CPU of both ends. Writing 50 rows and reading them remotely takes 0.24 ms.

Writing is clearly cheaper than Ballista's, and wide reads cost about the same. **Narrow reads cost far more.** Each task here is a request of its own, at about 0.4 ms, and from disk it verifies a whole block of 64 KiB from every run. So tasks should be sized to the data, and never be given one small bucket each.

## Tried and dropped

**Scattering instead of gathering.** We guessed that writing each row straight to its place would beat joining the batches and then calling Arrow's `take`. Both wait for memory, and the size of the run matters more. These are hashed writes of integers, with the run size changed by hand:

| Run | 1 MiB | 2 | 4 | 8 | 32 |
|---|---|---|---|---|---|
| Gather | 133 | 185 | 195 | 256 | 309 |
| Scatter | 165 | 204 | 188 | 196 | 168 |

Gathering needs no kernels of our own, so it stayed, with runs of 2 MiB in memory. On disk they are 16 MiB, because there each run costs each reader a block. Built in `a6a00e9` "Scatter rows to their places rather than join and gather them", and removed in `11fce87` "Gather rows with Arrow's kernels again: scattering was no faster".

**LZ4.**

| Remote read by 16 tasks | Integers | Skewed | Strings |
|---|---|---|---|
| Plain | 171 ms, 99 MB | 144 ms, 99 MB | 197 ms, 74 MB |
| LZ4 | 350 ms, 67 MB | 389 ms, 58 MB | 355 ms, 38 MB |

It spends 4 to 6 ms of CPU for each MB that it saves, so it pays only where a core has less than about 200 MB/s of network. Small virtual machines are near that line, and it has not been measured on them. A reader decodes either form, so a holder could choose by link. Built in `f5c6373` "Compress pages and blocks with LZ4", and removed in `de1ee62` "Send pages uncompressed again: LZ4 costs more than the bytes that it saves".

## Packing

Rows are now packed once, by their writer: see [narrow-rows.md](narrow-rows.md).

On 240 small machines a shuffle moved 22 MB/s for each, with 45% of the core in the kernel. And with
2 TB on 1,000 of them, one join would store 2.6 GB on a worker that keeps 0.8 GB in memory. So the bytes
had to go, from memory as well as from the wire.

| Option | Integers sent | |
|---|---|---|
| LZ4, as above | 67 MB of 99 | A stretch of a run cannot be read without its block. |
| **Bits above the least value, and numbers for few short words** | 40 MB of 99 | Any stretch is unpacked alone, so one form serves memory, disk and the wire. |

The `exchange` example after `eaf6f3f`, in milliseconds for 100 MB, again with a load of over 100:

| Rows | Remote read by 16 tasks | 4,096 | Sent |
|---|---|---|---|
| Integers, in memory | 185 | 1,080 | 40 MB |
| One key in half the rows | 153 | 883 | 35 MB |
| Strings | 196 | 903 | 63 MB |
| Integers, on disk | 192 | 1,104 | 40 MB |

Over loopback that is about what plain rows cost in the first table, as far as two busy runs compare: the
two forms were not timed in turns. Narrow reads from disk, which cost 9,746, gain most. Long text gains
nothing, and LZ4 did better there. A store keeps its first eighth plain, so small queries do not pay in
memory, and results and sorts always stay plain. The same commit gathers small stretches of many runs into
one batch. The engine's bare shuffle on 240 machines went from 10.9 s to 3.5 s, on machines that were
also faster, and with numbers that pack well.

## What the fault tests found

- **Large HTTP/2 frames turn a slow link into silence.** A reader gives up after 2 s without a byte, but it hears only whole frames. With frames of 1 MiB, a healthy holder behind a link of 64 KB/s was blamed. Frames are now 64 KiB, and bytes of any reply on the connection count.
- **A thread may be refused.** Pages were encoded with `spawn_blocking`, which panicked when the machine had no thread to give. The server now starts its threads once.
