# Turns by time computed

**The problem.** Beside eight scans that called `regexp_replace`, a join got a hundredth of a core. All nine had the last rank, so they took turns. A scan's turn was one batch
of tens of milliseconds, and the join's ended whenever it waited for rows. A better rank alone would not have helped: every second turn went to whichever attempt had waited 0.2 s.

| Option | |
|---|---|
| A virtual clock for each query, as in fair queueing | A query that had run ahead under a better rank would starve when the ranks became equal, so it needs a floor for each rank. Not built. |
| Treat ranks within a quarter as equal | Equal long queries would again advance together. Not built. |
| **Break exact ties by time computed, fading by half each second** | Chosen. Its logarithm does not change while a query waits, so the line stays sorted. A running turn is charged at once, as long as the query's last. |

Turns that are given for age now get a fifth of the time at most, not half of the turns.

The join takes 3 to 5 s alone, on three workers of two slots. Beside the eight scans it had not ended after 60 s, which is over 17 times. With only this change it took 8.1 times,
where an even share is nine. Those are single runs of release builds on a busy machine. The aim of two needs the coordinator to rank the join first.

A turn still cannot be interrupted, so an attempt that wakes may wait for one costly batch.

## Lookups beside writes

We guessed that writes took the workers' cores or added files. Neither showed: a lookup used 3.0 ms of processor and read 137 kB alone, and 3.6 ms and 129 kB beside them.
But the median lookup took 20 to 25 ms alone, 26 beside about ten writes a second to another table, and 39 beside those to its own. Each commit dropped [the prepared plan](lookups.md#prepared-plans).
A plan rests only on a stored table's definition and keys, so it now outlasts writes until the table has changed its size by an eighth.
Afterwards the median was 70 ms beside writes to another table, and 67 beside those to its own, in one run of an unoptimised build on a far busier machine.
Why writes to another table cost anything was not found out.
