# What becomes of a query that would take too much?

**The problem.** A timeout throws away the work of a query that its author wanted after all, and lets a mistaken one burn its whole allowance first.

| Option | |
|---|---|
| Fail it when its forecast passes the budget | A forecast can be wrong, and the work is lost. |
| Give it the last rank | It would still fill the disks and memory of an idle cluster, and nobody would be asked. |
| **Park it until somebody decides** | Chosen. |

Parking reuses what a queued query does: it starts no attempts and keeps its outputs. What is new is that it may wait for hours. So it releases its broadcasts, has each needed output copied
to a second worker, and is journaled. `PARK` and `RESUME` go through the catalog as numbered directives, so that they reach any coordinator and a takeover obeys none twice.
Running attempts may end, for 15 s, unless they have done under 1% of the whole. A runaway's attempts are thus given up at once.

A write is not parked, since it would hold its transaction open for hours. Rights are checked again at `RESUME`, since a parked query would otherwise outlast a `REVOKE`.

## Weights

The fair division already had two levels, users and their queries. A group with a weight is a third. We chose the heaviest of a user's groups over their sum, which would let a user gain by joining more groups.

## Measured

`benchmarks.parking --rows 6000000`, on four workers of one slot and an unoptimised build, once each. A join that was parked halfway discarded 0.0% of its processor time, 0.6% if a worker was killed meanwhile, and 0.3% if its coordinator was.
A group of weight 1 beside one of weight 4 had 19.5% over 90 s, and 17.8% over 45 s. Its queries are served when they are due, so it lags by up to their lengths. In the unit test's model it is only within a fifth of its share if the groups' queries differ much in length.
