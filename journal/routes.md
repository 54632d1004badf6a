# Passing broadcasts and manifests on

## The problem

On 512 machines the busiest worker of `20_star` sent 13 times the median one's bytes, and `19_chain` waited for nine relays.
A broadcast took up to two stages. The second copied each stripe to the root of the readers, so it had up to a task for each worker, each of which
decoded and encoded its rows, and the join waited for the last. By reading, its tasks went to whichever workers were free, so a few could get many.

Manifests had no relay at all. One lists every output, at about 7 bytes, and goes to every worker. On the test bed the coordinator sent 0.7 MB for a join on 16
workers and 10.7 MB on 240. By arithmetic, 24,000 outputs on 1,000 workers are 190 MB for each exchange, or two seconds of a small machine's network.

## Options

| Option | |
|---|---|
| Pin the relay's tasks, one to each worker | It evens the bytes out, but the stage then waits for the slowest of all workers. Not built. |
| A tree for each stripe, with disjoint inner nodes | Every worker sends the side once. But a parent may be a worker that has no task yet, and each has dozens of peers. Not built. |
| A manifest that names a holder's outputs together | It needs a second form of `Move`, and the addresses alone still grow with the square. Not built. |
| **One binary tree, in the order in which workers get the manifest** | No stage, three peers, and one mechanism for both. |

[Many workers](many-workers.md#relays) rejected proxies in the transport, because a dead one looks like a dead holder. Since then a call has learned to
go on over another way in the middle of a reply. So an ancestor is only one more way: after any trouble, or 0.6 s of silence, the next is asked, and last the holder.
Only the holder can be blamed, and its outputs get second sources by the [same rule](recovery-by-cost.md) as before.

A recomputation makes a new tree, in which two workers can be in the opposite order. Each would then wait for the other's fetch. So a request says which
place it expects, and a worker whose fetch comes from a later place refuses it.

## What it costs

- Half of the workers send a broadcast twice and half not at all, where stripes had each send a large one once.
- An ancestor that is slow, but delivers a frame within the cluster's timeout, slows all below it. The scheduler leaves out only those that it knows to be slow.
- A reply stays in memory for two seconds after its last reader, in up to an eighth of the budget. If no worker has room, all read from the holders.
- A worker obeys no later order while it fetches a manifest. Each paused ancestor delays that by 0.6 s.
- Each worker still *receives* all of a runtime filter's keys, and builds the filter itself.

The simulator of faults checks only that routes are well formed. The timed one charges a parent for what it sends, but not the wait along the tree.
Failing ancestors are tested on real sockets in `transport/src/flight/tests/routes.rs`, and `pivot_chaos` uses routes in clusters of any size.
