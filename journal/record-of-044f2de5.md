# Does a record of clients under faults keep the promises, on `044f2de5`?

No row was wrong, doubled or lost, nothing hung, and no worker passed its budget. Eight of 35 runs broke a lesser promise.
The fixes of sto17, ops69, ops72, ops73, run26, sql36, sql38 and sql40 came later, and are in no such record.

The tester had written none of the code. Each run took 90 s on a release build, five at a time, at a load of 70 to 150.
They had 68,464 statements, 10,962 confirmed changes, 25,007 pivots and 622 takeovers. The checker caught 20 of 20 forgeries in one record, and crashed on another that had no ties to forge.
It has evidence for 96 of 166 promises, many from one probe. JDBC, Go, CSV and doubtful recoveries were not part of it.

| Scenario | Seed | Statements | Confirmed changes | Faults | Errors | Complaints |
|---|---|---|---|---|---|---|
| `at_orders` | 1811 | 882 | 99 | 24 | 42 |  |
| `at_pivots` | 7805 | 461 | 51 | 16 | 36 | rec38 |
| `at_relays` | 8816 | 982 | 152 | 16 | 38 |  |
| `clocks` | 9833 | 2,076 | 409 | 50 | 100 |  |
| `clocks_both` | 1809 | 2,038 | 323 | 54 | 471 | Probably rec38 |
| `clocks_pg` | 7825 | 2,031 | 295 | 37 | 196 | The read below, and a rest of n30 |
| `crashes` | 1835 | 2,343 | 414 | 25 | 33 | rec40 |
| `crashes_mix` | 7801 | 2,029 | 375 | 42 | 46 | rec40 |
| `disks` | 9810 | 2,571 | 424 | 26 | 169 |  |
| `drains` | 8806 | 1,552 | 265 | 23 | 130 |  |
| `drains3` | 9826 | 1,824 | 305 | 18 | 32 |  |
| `drops` | 8832 | 1,170 | 123 | 21 | 15 |  |
| `drops_mix` | 1818 | 1,991 | 275 | 21 | 57 |  |
| `failovers` | 7807 | 1,907 | 297 | 37 | 117 |  |
| `lagged` | 9821 | 2,634 | 386 | 12 | 483 | Lost pivots |
| `lagged_mix` | 1802 | 2,294 | 346 | 27 | 489 |  |
| `long_sleepers` | 1815 | 754 | 69 | 7 | 62 |  |
| `machines` | 7820 | 1,908 | 324 | 16 | 198 |  |
| `one_fault` | 9831 | 2,440 | 411 | 15 | 140 |  |
| `power` | 8813 | 2,746 | 432 | 15 | 642 |  |
| `power1` | 7828 | 2,852 | 439 | 46 | 925 |  |
| `power_pg` | 9803 | 2,018 | 238 | 22 | 1,007 | Lost pivots |
| `relays` | 9823 | 2,245 | 511 | 17 | 42 |  |
| `restarts` | 7817 | 3,157 | 552 | 61 | 244 |  |
| `rolling` | 7812 | 1,995 | 320 | 33 | 206 |  |
| `scratch` | 8824 | 1,665 | 261 | 30 | 199 |  |
| `single` | 8830 | 2,702 | 431 | 13 | 55 |  |
| `sleepers` | 9814 | 1,271 | 206 | 21 | 49 |  |
| `stalls` | 1822 | 1,362 | 222 | 16 | 30 |  |
| `storm` | 1804 | 2,263 | 372 | 55 | 104 |  |
| `twice` | 1827 | 976 | 125 | 11 | 19 |  |
| `twice1` | 1834 | 871 | 117 | 12 | 19 | The file below |
| `two_zones` | 8819 | 1,190 | 162 | 29 | 80 |  |
| `wide` | 1829 | 4,222 | 702 | 23 | 175 |  |
| `zones` | 1808 | 3,042 | 529 | 12 | 63 |  |

Nine earlier runs on a quick build, of 8,799 statements, showed rec40, rec38 and that rest of n30.

| Cause | Errors |
|---|---|
| No connection could be made | 3,962 |
| Asked for | 1,367 |
| Failovers and lost commits of the database (n23) | 697 |
| p17 | 657 |
| n20 | 11 |
| A page that was lost with its worker and its coordinator | 9 |
| [rec40](bugs/rec40-restarts-fail-a-transaction.md) | 6 |
| p18 | 3 |
| The read below | 1 |

These have no test:

- One file that no table lists stayed on a disk for 70 idle seconds, after stalls of the only coordinator. Five short runs did not show it again.
- After a failover, a Flight SQL read that was never taken over got 40001, for a lost part of its journal.
- A query that began while the standby lagged lost its first pivots from the log at the failover.
- A write that never committed stayed `finished` after a kill, a lagging failover and a recovery.
