# Where a coordinator runs users' SQL

**The problem.** A coordinator called DataFusion's functions in its own process: to fold constants, to try
a filter on a table's sample or on a folder's name, and to run queries without tables. A user with no
grant could do each of these.

| Statement | Effect |
|---|---|
| `approx_percentile_cont(0.5, 100000000000000)` over `VALUES` | The coordinator aborted. |
| `arrow_cast(NULL, 'List(List(…')`, 600,000 deep | Its stack overflowed. The shell sent it on, which killed all three. |
| `array_to_string(range(100000), repeat('x', 100000))` | 3 GiB in 2 s |
| Three of `1+1+…`, of 2 MB each | 4.6 GB |
| An endless recursive query | It held a core, was in no list, and outlived its user. |

[The supervisor](dialect.md) was asked between our own passes, and was blind inside a library's call.
We had then rejected a process of its own, because plans and pinned tables would have to cross.

## Options

Only the last was built. The others were ruled out by argument, and have no figures.

| Option | For | Against |
|---|---|---|
| Have workers run what names no table | They have a budget | `SELECT 1` and `system.queries` must answer with no worker. Folding would stay. |
| Send each function call to another process | Small | `arrow_cast` overflows while it is *typed*, and `1+1+…` while it is parsed. |
| The workers' allocator, which can refuse | No process, no copy | A thread that aborts, overflows or will not stop is lost with its memory until a restart. A worker can afford that. A coordinator has connections. |
| `fork` for each statement | Nothing to serialize on the way in | It copies page tables that grow with the coordinator, and a lock may be held by a thread that is gone. |
| Rehearse in a child, and then plan again | No tables need to come back | Twice the planning, and `now()` may take another branch. It is used only for `CREATE EXTERNAL TABLE`. |
| **A pool of children that ask for what they need** | The kernel bounds memory and stack, and `SIGKILL` frees everything | Round trips, and a protocol |

## What crosses

Less than we had feared. A plan needs only a table's definition and statistics, and those are sent when
they have changed. Of its files it needs the number of rows, so **the lists stay behind**, with their
leases, and the child plans with one stand-in file. The query that comes back was serializable already,
for takeovers. The coordinator never decodes its expressions.

Pruning by folders is the awkward case, since the coordinator lists and the filter is the user's.
Comparisons travel. Any other condition becomes a function that calls back into the child, once a folder.

A child that has planned lookups has 7 to 8 MB of its own.

## What it costs

`scripts/python -m benchmarks.lookup --against OTHER --count 600`, `a6b1005` against `0e7f972`, both
lightly optimized. **These are processor times on a machine with a load of 50 on 32 cores**, of the
coordinator and its children together. Context switches are from `perf stat`.

| | Before | After | Switches before | After |
|---|---|---|---|---|
| `SELECT 1` | 1.55 ms | 1.93 ms | 14 | 25 |
| A lookup in a stored table | 4.67 ms | 5.52 ms | 49 | 53 |
| In an external table | 5.02 ms | 6.12 ms | 45 | 56 |
| A join of both | 5.68 ms | 6.65 ms | 50 | 72 |

The aim is 1 ms of elapsed time on a quiet machine. There, fully optimized, `ff0ec84` added to `0e7f972` in three runs
0.16 to 0.17 ms without a table, 0.43 to 0.61 on a stored one, 0.54 to 0.82 on an external one, and 0.75 to 0.91 for the join.

## Under attack

`scripts/python -m tests.fuzz.calls --statements 12000 --on-coordinator 1 --seed 7`, at `7c65e51`, called 495
functions with no table. It had no finding. The client beside it ran 1,676 statements with no error. The
coordinator itself peaked at 1,438 MiB. We take that for three clients' rows being converted, at up to
512 MiB each, and the pages that the allocator then keeps. Nothing sums those yet.

## What a client may send again

A broken connection does not say who broke it, and a query must still outlive a coordinator that was
killed. Counting deaths would blame a query for kills from outside, and would let a real culprit take a
second coordinator. But a process knows when the fault is its own: the signal comes from the kernel or
from itself. So the thread that faulted waits for a second in its handler, while another fails every
statement with `XX000` and ends its row. It does not know the culprit, so the bystanders fail too.

The kernel's killing of a process for memory looks like any kill from outside. Children ask to be taken
first.

## What we got wrong

- We expected the allocator to be the hard part. It was the stack: the parser asked for 256 bytes of stack
  for each byte of text, and `RLIMIT_DATA` counts that whether or not it is touched. It is now capped.
- Our first hostile statement was `array_to_string`. Within minutes that function had a guard of its own, and
  six tests no longer reached the bound that they were for. They now add up values that are each harmless.
- Ending the user's functions was not enough. A list of 1,000 views of one text of 1 MB left its sandbox
  small, and took the coordinator to 2,963 MiB as it wrote the row. So converting rows runs under the workers' allocator, with a limit.
