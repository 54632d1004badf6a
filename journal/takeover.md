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

`scripts/python -m benchmarks.coordinators` at 26c7d3a, on 16 cores of a machine that ran one other
benchmark on its other 16. [The benchmarks](../benchmarks/README.md#several-coordinators) have the table. All three targets
are met.

Before, we had only a machine with a load of 35 to 110. There three coordinators gave 1.5x to 2.96x, and
the journal cost -1% to +11% and 1.6 to 10 ms. We took the catalog to be the bottleneck, and it was the
other work: each of the three used 0.53 to 0.92 of its core there, and over 0.9 here.

## What a short query costs its coordinator

`perf record --call-graph dwarf` on one of three coordinators, held to one core, under the benchmark's
join. It used 3.8 ms of processor time a query on a busy machine, and its scribe 0.4 ms.

| Threads | Share | The largest parts, as shares of the whole |
|---|---|---|
| Planning | 48% | Lowering 12%, binding 9%, parsing twice 5%, rewrites 4%, copying the functions 3% |
| Sockets | 33% | HTTP/2 to the workers 8%, drawing the query's picture 3% |
| The scheduler | 12% | |
| The recorder | 7% | |

We had expected one large cost, and there is none. A cache of plans would not help queries whose constants
differ. So we left the processor time alone, and shortened what coordinators share: a query has one read
and three commits in the catalog (its row, its release, its end), and one more of each if it can be taken
over. On PostgreSQL a commit took a round trip for each kind of statement in it and one for `COMMIT`, and now
takes one in all.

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

Then we tried 21 further faults by hand on a half-printed answer: every node killed and emptied at once,
every process paused for 30 s, the new owner killed or paused in its takeover, the database frozen, and so
on. Nineteen gave the whole answer. With all coordinators dead for 10 s the shell gave up, as it should.
The last was a defect: a shell that is blocked by its own reader, such as a pager, cannot see its connection
break, and its query was given up after 30 s. It now reminds all coordinators while it is blocked.

Reading found two more. Leases were judged by the database's clock, so a step of 10 s in it would have
failed the healthy queries of other coordinators. And a coordinator learned of its peers up to 0.2 s after
`cluster.json` was written, and until then kept no journals.
