# What a broken link costs

**The problem.** The run on 1,000 machines [failed on broken links](many-workers.md#broken-links-are-found-one-at-a-time).
A query answered each by doing without one of its ends, which is a vertex cover: with 1% of pairs broken
at random it leaves 271 of 1,000 workers. Finding the links sooner would only have got there sooner.

## The options

| Option | |
|---|---|
| Probe all links all the time, and route from the coordinator's map | A million pings a round at 1,000 workers, paid by a healthy cluster. Not built. |
| Copy a holder's outputs to a third worker as a stage | Every reader waits for a round of scheduling, and stored files and repair need something else. Not built. |
| **The reader finds its own detour, in the transport** | One mechanism for all that nodes ask each other, and a healthy cluster pays nothing. The first read over each broken link waits about half a second. |
| Where no worker leads there: run the task inside the cut-off group | It needs placement to know the partition, and does not help a join of both sides' files. Not built. |
| **Where no worker leads there: go through the coordinator** | Every worker that gets tasks reaches it. So no answer depends on leaving out the right workers, which becomes only a matter of speed. |

The last choice is what let the old rule go. An output is now unreadable only if nobody could get it, so
there is no blame to share between a reader and a holder.

A reply that is cut in the middle is asked for again from its start, and the frames that the reader has are
compared by checksum and dropped. Going on from a row would save those bytes, but an output that has
since gone to disk is cut into other frames, and a mistake there would be a wrong answer.

## What went wrong on the way

- **A ping queued behind a long reply.** The coordinator, passing on a cut-off worker's outputs at its full
  bandwidth, said that it could not reach that worker. 27 attempts were retried and the query took 1.56
  times as long. Any byte from a peer now answers a ping.
- **The one good worker was cut off.** Of three, two could be called by nobody, and the third had the most
  broken links. The simulator found it at seed 12282. A link now counts only against the end that others
  have shown to be at fault. Seed 3648 did the same with a real partition, so those that are cut off are
  readmitted when all others have failed a query.
- **Sparing readers let second attempts start without their inputs.** A task that had built its broadcast
  went on after the holder's loss, was raced, and its rivals failed twelve times.

A worker whose attempts had waited for a cut link lost their races, was remembered as slow, and then got no task, though
it was `active`. The test missed that for as long as it looked at processor time, which an idle worker uses too. It now counts
attempts, and a newly broken link wipes a worker's slowness.

## A slow holder

A worker that is slow in everything already gets few slices, and so holds little. One that is slow only in
bandwidth computes its full share and then keeps every reader waiting. On 16 workers of the test bed, with
one at an eighth of its bandwidth, the join took 2.6 and 2.3 times as long.

| Option | |
|---|---|
| The holder reports its own backlog | Short replies vanish into socket buffers, so it sees none. Not built. |
| Copy its outputs to another worker | The copy comes through the same slow card. Not built. |
| **Readers compare their holders, and its outputs are computed again** | A reader asks all holders for the same buckets, so it has the comparison for nothing. The readers start again, which the first query pays for. |

A holder with more rows is allowed more time, or a skewed one would be relieved and its successor after it.
It can still be wrong: on a busy machine a healthy worker was called slow in a cluster's very first query, and
rested for 30 s. We guess that it had only stalled. In a large cluster some worker always has, and each mistake
stops every reader. So we tried both:

| A reader complains of | The first query, over healthy |
|---|---|
| Any late holder whose link is not known to be broken (`cfd6ae0`) | 1.10 and 1.24 |
| **Only a late holder from which bytes are arriving** | 1.33, 1.63 and 1.67 |

Those are single runs on a busy machine. A congested holder is often silent to one reader for a moment, so the
second finds it later. We kept it, because it costs one query once, and the first could cost healthy queries all
day. How often it would has not been measured. Either way a query relieves at most one worker in sixteen, and no
more than that rest.
