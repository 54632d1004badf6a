# ops68: a copied disk did not speak for an earlier step of a recovery

**Found by** the catalog's simulation, as `Stuck` at seed 5,070,091.

**How it showed.** `RECOVER` took nothing, though a replica had every confirmed change. Nothing was lost.

**Cause.** A disk that has gone beyond a step has been there. [ops40](ops40-a-trials-worker-has-a-replicas-name.md) made copied disks a kind of their own, and left them out of that rule.

**Fix.** The rule covers them, if they can vouch.

**Cost.** None.

**Test.** `ops68_…` in the simulation.
