# The table of where the time goes, from the product

## The problem

To choose what to speed up, we need for each stage: when half, 90% and all of its workers finished, what the machines did until the 90%, and why the last was last.
On 999 machines that took a patched build that kept every attempt, and a script that read `/proc` five times a second. It still could not say what the machines
waited *for*. The product's profile kept 512 attempts, and an idle time with no cause.

## What a slot waits for

| Option | Trouble |
|---|---|
| Add up each attempt's waits | A worker has more attempts than slots. An attempt that waits for a file while its neighbour computes costs nothing, yet would count in full. Not built. |
| Scale those sums down to the idle time afterwards | A wait that was hidden by computing would take a share from one that was not. Not built. |
| Sample the workers' states | Queries of a few milliseconds get no samples. Not built. |
| **Time waits by a clock of the query's own on each worker.** It runs at free slots over waiting attempts. | It costs a lock and a read of the clock at both ends of a turn, and at each wake. |

The step that returned `Pending` says what is awaited, so no reader or operator had to be changed. From the wake on, the wait is for a turn.

Within a turn, wall time less processor time is a stall. After one of over 0.1 ms the thread asks whether it has read or written blocks. If so, the stall less its time in
the kernel's run queue was on disk. Any other stall was for the core, which includes time that a hypervisor took. Asking only then keeps system calls out of ordinary turns.

## Up to the 90%

That moment is known only when the stage has ended. Keeping a snapshot of the sums for each worker and stage would take 100 MB for 200 queries on 1,000 workers. Even bins that double
when full blur the start of a stage with a long tail, which is the case that matters. So each stage has bins that widen by 9% each, and a report is spread evenly over the time that it covers.
Ten seconds take 58 bins of 48 bytes.

## Why the last was last

The last worker is compared with the average one, and its last attempt with the average attempt: more rows, more time for the same rows, or more of one kind of wait. The largest
difference in seconds is named. The worker alone would not do, since one giant attempt hardly shows among 32 slots. If the last slice was raced, the attempt that lost is judged.
If it ran again after a fault, that is the cause.

## What it cannot see

- The kernel's and a tunnel's work for the network, outside the process. It shows as waiting for a core if it displaces an attempt, and else not at all.
- Sending is measured for a query, not for a stage. Two stages that run at once each show all of it.
- What a slot with no attempt of this query did for other queries.
