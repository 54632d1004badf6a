# How a shuffle's rows reach their readers

## The problem

A join on keys in no order took 8.7 s on 16 machines and 49.8 s on 999, where plain TCP would have moved its bytes in 7. Every task called every holder:
2.8 million calls of 75 KB. The rule for two levels priced a call at 64 KiB, and declined. With 32 slots a worker it would be 32 times as many calls, and the
relays' own slices named 31 million blocks, which took the planner 3 s.

## The design

Relays stay what [they were](many-workers.md#relays): stages that the plan does not see. Three things are new.

- **Levels.** An input passes any of a pack, a row of the grid and a fetch. One function cuts them all, from *parcels* of buckets.
- **Homes.** A fetch is of use only if its readers run where it did. So each slice has a home, and waits for its own inputs only. There is no barrier between levels.
- **A bypass.** A stage keeps the blocks that it would have read without relays. A full disk drops the relays, and the journal records it.

| Option | |
|---|---|
| Packs that merge a holder's rows | A pass over all rows, and twice the room. Not built. |
| Name each output in each relay's slice | 7 million blocks on 240 workers of 32 slots. It is kept for small inputs, where it saves a stage. |
| Sort an exchange's positions by holder when it seals | Positions are in places, copiers and planned blocks. Not built. |
| **Packs that share their members' runs** | A task for each holder, of no rows. A holder is then a range of positions. |
| A fetch that keeps the frames as they arrive | A slice would read 40 bytes from each of 50,000 pieces. Not built. |
| **A fetch that partitions again** | It is the second pass of a radix join, so tables become small. |
