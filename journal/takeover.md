# How a query outlives its coordinator

A new owner needs the planner's and the ledger's state, and must go on with an answer at the very
row where it stopped. Saving that may cost a short query 5 ms, and a takeover 10 s.

## What is saved

| Option | |
|---|---|
| A snapshot of the planner and the ledger | Its size grows with the query, and it is needed at every page. Every field of the planner would become a stored format. Not built. |
| Run the SQL again, and skip the rows that the client has | Wrong: row order is not repeatable. |
| **The inputs of the two pure state machines** | Each save is only what happened since the last. The journal knows nothing of the planner's insides. A digest of the stages launched makes a replay that goes astray an error. |

The journal is never believed about what still exists. The workers are asked. That also made it
needless to journal attempts, failures, or which process a worker is.

A pivot holds back only its own query's tasks, and a release only its own page, until one thread has
committed the saves of all queries together (fa93ba7). Before, the scheduler's thread wrote each.

## A page that is lost twice

The outside checker (`tests.checker.takeover --catalog postgres --seed 1`) killed a coordinator, and 0.2 s
later the worker that held the page which the shell was printing. The shell gave up after 88 s and 15
takeovers, with `08006`. The takeovers were all proper: that run strikes a coordinator every few seconds,
and a fault could cause two, one by adoption and one by the client. Three things were wrong.

- Each owner began its 40 s wait anew, and none lasted 20 s. The wait is now in the journal.
- The worker had been back, empty, after 0.1 s, but the journal did not say whose the page was. It now has
  each output's address, and the wait ends when the worker there does not claim it.
- The shell counted the time in which a coordinator was serving it as time without one.

And the query need not have failed at all, since only the order of the page's rows was lost.

| To finish it | |
|---|---|
| Keep each page on two workers | Every result crosses the network twice, for a rare fault. Not built. |
| Compute it again, and have the client take out the rows that it has | Needs equal rows to have equal bytes, and skips rows, which rule 6 forbids. Not built. |
| **The shell prints a page when it has all of it**, and after a break asks from the page's beginning | No change to the scheduler. The first row waits for its page to cross one more link. |

`test_an_answer_outlives_its_coordinator_and_every_worker_at_once` failed with `40001` after 40 s before
this, and now has the whole answer.

## A stalled coordinator and a shared SQLite file

Nobody can take SQLite's write lock from a stopped process. One of two coordinators, serving eight
clients, was stopped 40 times, and each time the other was sent a query. This was a one-off script.
`test_one_that_stalls_while_it_writes_holds_up_no_other` is its lasting form.

| Who holds the lock | Queries that took over 1 s | That failed | Worst |
|---|---|---|---|
| The coordinator, as in fa93ba7 | 8 | 8 | gave up after 6.0 s |
| **A scribe process that gives up after 2 s** (899990e) | 13 | 0 | 2.05 s |

The first scribe took one message a statement, so the lock was held whenever its coordinator waited
for a core. Since d0c74d9 a batch is one message. PostgreSQL had a like trap: eight connections of a
stalled coordinator each got the lock in turn, and each had to time out (ee904f3).

## Figures

All are from a lightly optimized build, on 32 cores with a load of 35 to 110 from other work. They
are rough. The command is `scripts/python -m benchmarks.coordinators`.

**A takeover**, on a join of 2 to 4 s (`--parts delay --repeats 2`): four kills added 0.5 to 2.8 s,
and three pauses 4.2 to 4.5 s, of which the shell's wait for a silent server is 3 s. A fourth pause
came too late to matter.

**Short joins a second**, with each coordinator held to one core (`--parts throughput`):

| Run | SQLite: one, three | PostgreSQL: one, three | Share of its core that each of three used |
|---|---|---|---|
| 16 clients each, scribes on other cores | 383, 877: 2.29x | 228, 676: 2.96x | 0.86, 0.92 |
| 32 clients each | 248, 546: 2.20x | 238, 439: 1.85x | 0.64, 0.64 |
| Again | 347, 527: 1.52x | 260, 595: 2.29x | 0.63, 0.75 |
| After d0c74d9 | 163, 339: 2.08x | 207, 391: 1.88x | 0.53, 0.63 |

The target is 2.4x, and seven of eight miss it. The three were never the bottleneck on this machine,
and we did not tell other work apart from waiting for the catalog.

**The journal**, two coordinators against one, over Flight SQL (`--parts journal --scale 1`). The
queries take about 0.1 s, so fixed costs weigh more than at a larger scale.

| | 30 freight joins | Median of a point lookup |
|---|---|---|
| SQLite, before d0c74d9 | +8.7% | +6.9 ms |
| SQLite, after | -1.1% | +2.6 ms |
| PostgreSQL, before | +11.3% | +10.4 ms |
| PostgreSQL, after | +1.4% | +1.6 ms |

That commit changed little for PostgreSQL, so the difference between the two runs may all be noise.

## What we got wrong

The simulator found these in the first version:

- A lost page was never computed again, because the window was full of the pages behind it.
- A second copy that was replayed without an address looked like a relay that was never written.
- Stragglers were given rivals while a pivot was unsaved.

Reading found that a request to resume proves nothing about where the client is: a coordinator may
wake and find one that was given up long ago. So a lost page is replaced only once a live reader has
confirmed its position, and rows kept from an earlier tenure never go to a new reader.

The simulator does not encode a query's origin, and the first real takeover failed on just that. The
outside checker then found needless errors, and no wrong row. Among them were waits for the catalog
that counted the coordinator's own pause, a shutdown that was reported as a cancellation, and a query
begun under a lease that had lapsed.
