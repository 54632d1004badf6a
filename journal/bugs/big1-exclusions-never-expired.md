# big1: a disk that was full for two seconds cost a query those workers for good

**Found by** an independent test of many workers.

**Showed.** Ten of twelve workers shared a file system that was full for 2 s. The join went on with the other two, filled their disks, and failed with 53100.

**Cause.** One failure of a worker's own excluded it for the rest of the query. So did one failed read of a holder, and a verdict of slowness was as lasting.

**Fix.** All three expire: after 2 s, or 30 s for a holder, and twice as late each time. An exclusion is lifted only once the query has committed something since,
so a query that fails everywhere still runs out of workers and ends.

**Cost.** A worker that stays broken fails a task of each long query now and then. A holder that stays unreadable loses what it has made meanwhile.

**Test.** `big1_…` in the simulator's stories.

**Second try,** by an independent test of the core. The first reproduction passed. It found [big4](big4-a-file-system-full-for-a-moment.md).
