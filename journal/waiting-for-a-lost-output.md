# Waiting for a lost output

## The problem

A lost holder ended every attempt that named one of its outputs, also one that had read it already, or that could have turned to a replica.
With cheap rows, a kill every 5 s made a simulated query 138 times longer.

## The design

A loss is a `Move` to nowhere. A reader sets those outputs aside, reads all else, and waits for their next move, which their recomputation makes when it commits.

| Choice | Why |
|---|---|
| Only a worker that has left moves outputs to nowhere | One that failed a read may be restored with no move, and later readers would wait for ever. |
| A reader that is younger than one slice of the writer is stopped as before | It has little to lose, and its place and memory are of more use to the recomputation. |
| A reader gives up after as long as it had worked, and a second | So it can hold nothing up for good, whatever the scheduler does. |
| A waiting reader leaves its worker idle, and a slice that runs again has two places beside the slots | Races and strangers need idle workers. With only one place, a story never started the recomputation. |
| A reader in the middle of a lost output fails | Two attempts order their rows differently. Among three workers that is most readers that are still reading. |

## Copies

The price of a loss counted recomputed slices again, so it grew with each fault until everything was copied. It also spread a lost scan over all workers, though only six have its files:
on 64 simulated workers each loss held all slots up for 3 to 4 s. And copies were taken to be made once, though each loss has two workers' shares copied again. All three are mended.

## Results

`long kills WORKERS SLOTS ROWS COST GAP 1` in the timed simulator: the time over a calm run's, of one seed. A reply that a death cuts short now fails its attempt there.

| Workers × slots, calm seconds, a kill every | Without waiting | With it | And the price of a loss by six workers |
|---|--:|--:|--:|
| 3 × 2, 305 s, 20 s | 1.41 | 1.37 | 1.37 |
| 3 × 2, 67 s, 5 s | 1.56 | 1.54 | |
| 64 × 1, 289 s, 20 s | 1.13 | 1.11 | |
| 64 × 1, 60 s of cheap rows, 20 s | 1.19 | 1.16 | 1.17 |
| The same, 5 s | | 3.64 | 2.81 |
| 3 × 2, 18 s of cheap rows, 5 s | 65 | 65 | 65 |
| 240 × 32, 350 s, 60 s | | | 1.08 |

Waiting gains little here, since these slices are divided to a second or less. It is for those that cannot be: sorts, windows, hot keys and results.
By the grid on 256 machines, one loss at 75% cost 1.06 of a shuffle of 16 s, and 1.20 of one of 4 s.

The same query of an hour on 240 × 32 was stopped after 30 simulated minutes and as many faults, still scanning with all slots busy. A simulated second took over a real one, mostly for the heartbeats
of 7,900 attempts. **So it is not shown that an hour's query ends.** The table's figures are from before a slice that runs again had its second place.

On real processes, five shuffles on three workers took 49 s when calm, and 61, 64 and 71 s with a kill every 5 s: 1.25 to 1.45 times as long, for an aim of 1.5. Every answer equalled the calm one's,
but for that of the 71 s, which ran by itself. The build was barely optimised. The query of five minutes, pauses and 64 workers were not run on real processes.

## What stands in the way

- **Cheap rows on three workers that each live for 15 s.** The oldest holds about half of the outputs, and making those again takes nearly all of the 5 s until the next kill. With no copies it took 142 times as long.
  Copying costs more than scanning. Only a shuffle in several passes, each over some buckets, would hold less at a time.
- **A lost scan is repeated by six workers,** while a direct shuffle can start no reader. Committed slices cannot be divided, since an output has one position. Relays hide that wait, and a query that is under way does not turn to them.
- **On three workers each kill has two thirds of all outputs copied again,** and a copy unpacks and packs its rows.
