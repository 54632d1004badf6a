# p9: a pause of the only coordinator failed queries

**How it showed.** After a pause of 17 s, a ticket that was redeemed at once got `57014 nobody reads its answer`.

**Cause.** Plain timers counted the pause, and fired before what was waiting had been read.

**Fix.** `coordinator/src/clock.rs` has timers that count a pause as a quarter of a second. They time tickets, the end
of a query, an adopted query's client and the wait for disks. The scheduler forgives its own lapses also in the waits
for a worker and for a file.

**Tests.** `test_p9_…`.

**Cost.** A waiting timer wakes four times a second.

**Second try.** The only coordinator, all workers, and all nodes were each paused for 30 s under writes, exports, a join and a cursor in a
transaction. None failed.
