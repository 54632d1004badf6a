# Keys without their buckets, and columns that help each other

## The problem

[On 240 machines](all-steps-on-240-machines.md), `03` on keys in no order took 2.6 times its limit and `09` 4.6 times. On 1,000 both go by the grid. These are the median worker's seconds in that run.

| | MB sent | Computing | Sending | Waiting for the core | No work | Sending and that wait, for a byte |
|---|--:|--:|--:|--:|--:|--:|
| `03` by the grid | 326 | 3.7 | 1.3 | 3.8 | 2.1 | 16 ns |
| `03` directly | 175 | 3.9 | 1.5 | 3.5 | 2.6 | 29 ns |
| `09` directly | 662 | 11.9 | 10.4 | 13.3 | 4.4 | 36 ns |
| Plain TCP | | | | | | 13 ns |

So by the grid a byte costs little more than in plain TCP, and only fewer bytes can help. Directly, `09` paid for its visits to short runs, which [longer runs](fewer-bytes-in-a-shuffle.md#longer-runs) have since cut.

**We had misread the join of `03`.** A stage's "no work" counts the time in which its workers ran its relays. A worker was idle for only 2.1 s of the whole query, and 1.6 s of that came after its last slice.
Columns of the grid ended at different times, and no slice could leave its column.

## What was changed

| Change | By itself |
|---|---|
| An integer key is stored without the bits that its place among the buckets implies | On 11 workers `03` sent 21 MB a worker and not 27, or 32 and not 42 by the grid. `09` sent 83 and not 96, or 125 and not 148. |
| An idle worker whose column has ended helps one other column, with slices of 0.1 s or more. A join's slice whose home is avoided waits for its column, and does not go to any free worker. | Simulated on 240 rented machines, eight seeds: 12.7 s and not 13.4 in the median, and 15.8 and not 16.3 at worst. The most peers fell from 177 to 114. On 1,000, three seeds: 17.4 and not 17.7, and 17.8 and not 19.0 at worst, with other changes of that day. |
| A gather stays at its home, unless that is slow or runs another query | Simulated on 128 with a hot key, 20 seeds: the most peers fell from 50 to 36, and the median time rose from 0.92 to 0.95 s. That run had a draft of the change above too. |

The simulated figures are from `shuffles even grid rented 240 1 100000000 8` and its like.

**The key.** We had thought that this needs another hash everywhere, but stored sketches rest on that hash, and only the prefix has to change. It is now a permutation of the key's low 20 bits, offset by its high bits.
Other types get the same prefix by undoing the hash, so keys that hashed alike still meet. The encoder computes prefixes from the values themselves, so a wrong guess about the order costs bytes and never a value.

- A permutation of two multiplications, with one for the offset, spread evenly spaced keys up to six times as unevenly as a random one would. It has three, and the offset is mixed.
- By a profile it costs about 3 ns a row for each hop, to save about 1.3 bytes. Those cost 20 ns on the rented machines, and under 2 on loopback without TLS. So it is used from 256 expected readers on. The bytes above were measured before that threshold.
- By arithmetic it saves `03` about 1 s of 11.8 on 240 machines, and lowers its limit by as much. The ratio to the limit does not improve.

**A relay must not wait for its row.** In a first version it did, like a join's slice. Its row's own slices kept taking the room, and a holder that served slowly cost one seed 1.64 times a calm run, and not 1.17.

## What did not pay

These ran on 11 workers with mutual TLS, each on one core with a tunnel in user space (`benchmarks/tunnel.py` in `bec64b04`). Its workers waited for replies far more than real ones do, so it was removed, and only its counts and processor times are used.

| Guess | Found |
|---|---|
| Our transport is dear | The sockets' thread and the making of pages have 22% of a worker's samples. Of all samples, copies in those are 4%, AES-GCM 2% and checksums under 1%. |
| Small writes and retransmits | A data segment has 41 kB on average by the grid. Of 1,000 segments, two or three were sent again, and about ten directly. There was no timeout by the grid. |
| BBR's pacing stalls small shuffles | Reno took 0.45 s and BBR 0.42. The stalls of about 0.2 s on real machines are TCP's shortest timeout, but no counter was read there. |
| Huge pages, for the join's tables | 4 to 9% less processor time when warm, but first runs took 11 to 22% longer. Not switched on. |

## What stands in the way

| Aim | Reached | Why |
|---|---|---|
| 4W√W calls, or one for each MiB | In the planner's tests, but one for half a MiB near the thresholds | [Unchanged](packs-and-grids.md#what-stands-in-the-way). |
| At most 3√W peers, which is 33 on 128 workers | **35** on real processes, in one run on an overloaded machine, where one worker was over the limit. It was 42 to 51 in three runs before. Simulated, 36 at worst. | A row and a column are 21. The first reader of a broadcast that was gathered calls a worker of each row too. Each relay that leaves its home is one more peer for a whole column. |
| A worker's processor time on 240 over that on 16: 1.25 | 1.27 for `03` and 1.38 for `09`, before these changes | Those machines took 1.25 times as long for a fixed computation. The grid adds a pass of 0.9 s to `03`. |
| Twice the limit | 2.6 and 4.6, before these changes | `03` computes for 3.7 s where the limit allows 0.3: scans 1.6, relays 0.9 and the join 1.2. No function has over a tenth of the samples. |
| 1% of work repeated | 0.7 and 0.9% on 240 machines before. Simulated, 1.1% on 240 and on 1,000, and 4.5% for a shuffle of under a second. | Races of the last slices. |
| A loss at 75%: 1.15 | Simulated: 1.11 by the grid on 240, and 1.22 at worst of eight seeds. 1.09 on 64, and 1.16 at worst of four. | The lost worker's scans, packs and relays are made again one after another. |
| No slower on four workers | 135 ms of processor for a million rows, and 140 before | One run each of `benchmarks.routes` on an overloaded machine. Each key's new prefix costs about 1 ns. |

- **Small shuffles** still wait twice for the slowest machine of a column, and their workers are idle for 0.3 of 0.8 s in the simulator. The relays of a side that has sealed could start while the other is scanned, but ranges are dealt from the sizes of both.
- **Nothing is sent during the scans.** Their idle ends were 0.35 s of `03`'s 11.8, and with one core that is all that it could gain.
- **Filters are not built once.** [The arithmetic](fewer-bytes-in-a-shuffle.md#filters) has that pay below about 100 million keys. On 1,000 workers the sides that are shuffled have from 1.4 to 36 billion.
- **`09` could send a third of its scans,** if neighbours with one key were aggregated first. [That pivot](aggregate-early.md) looks only for joins that fan out.

### Cheap rows, on three workers that each live for 15 s

This is a threshold, and no slope. Outputs of at most 5 + 10 + 15 seconds of a worker exist at once, and no slice of the join can run until all do.

| `long kills 3 2 ROWS 1 5 1` | 25 million | 37 million | 50 million |
|---|--:|--:|--:|
| Seconds of a worker that the scans take | 13 | 20 | 27 |
| Over a calm run | 2.1 | 4.6 | It ends only when the kills do |

Each kill has two thirds of all outputs copied again, if they have copies. So copying runs as they are, without unpacking them, could only move the threshold.
A shuffle in passes would remove it, but each pass scans everything again: by the simulator's prices four passes take about 2.5 times a calm run, for an aim of 1.5. Neither was built.
