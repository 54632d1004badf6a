# run13: a long query starved while ever new users filled the cores with short ones

**Found by** trying a known issue of [the unreleased work](../unreleased-work.md) here, in the model of one slot in `shares.rs`. It was not tried on a real cluster.

**Showed.** Beside queries of 2, 10 or 100 ms, each from a new user, a query of one second got nothing for as long as they came, which was 30 s.

**Cause.** An overdue query waits until those who overtook it have run up debts, and a new user has none. Its own rank did improve, by the clock of its share. But every debtor
keeps a part of the division, so that clock went ever slower.

**Fix.** An overdue query overtakes queries four times shorter again, each time that others have borrowed as much slot time as had passed until it was due. It now ends within three
times of when an even division would end it. At full load that is itself late: 11 s for the case of 100 ms.

**Tried.** Counting all slot time since it was due. Overdue queries that only wait for each other then came to overtake lookups, which an older test forbids.

**Cost.** None that the timed simulator shows. These are from `timed rush 5 1500000 6` and the same with `steady`, before and after.

| | Queries a second | p99 slowdown | p99 slowdown of lookups |
|---|---|---|---|
| `rush` | 31.4, 32.9 | 264, 265 | 21.7, 21.0 |
| `steady` | 18.4, 17.8 | 3.33, 3.20 | 0.62, 0.58 |

**Test.** `run13_…` in `scheduler/src/shares.rs`.
