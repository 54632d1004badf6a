# What a worker is sent, and how

A worker began as Ballista's `Executor`, unforked, which [has since gone](without-ballista.md). Two things around it were ours. Neither choice was
timed against its alternative here: they were made for what the alternatives cannot do.

## Fragments are compiled on the worker

Ballista's scheduler sends each task a serialized physical plan. We send a fragment, which is a few
ids, and once a query the program that says what they mean.

| | Physical plans from the coordinator | Fragments, compiled on the worker |
|---|---|---|
| Who can change a plan | Only code that links DataFusion | The planner, which is pure and can be simulated |
| The coordinator's work for a task | Build and encode a plan, with its inputs' locations | Encode a list of ids |
| A table shared by a worker's tasks | Needs a side channel, since a decoded plan shares nothing | The compiler is handed it |
| Expressions | Encoded and decoded for every task | Decoded once a query |

The price is `crates/sql/src/compile`, which does by hand what DataFusion's physical planner and
optimizer do. Three things that they hide turned up there:

- A partial aggregate may reverse `array_agg(x ORDER BY y)` to share a sort with another call, and
  tells the final aggregate by handing over the changed call. Ours are in different tasks, so the
  partial one is built without being shown the orders.
- DataFusion names and types an operator's output itself, and marks some columns never NULL. Two
  plan versions write to one exchange, so `ProjectExec` puts each output back into the program's
  schema. It stands in for `ProjectionExec` too, whose schema cannot be dictated.
- An aggregate with no keys and no calls, which is what is left of one whose values nobody reads,
  fails in DataFusion. It is compiled to one empty row.

Compiling costs little. A temporary loop in the worker's tests sent 2,000 tasks, one at a time,
each with a scan of 100 rows, a broadcast join, a limit, a filter, an aggregate and a sort. From
order to report, over loopback, the median took 0.30 ms and the fastest 0.22 ms.

## One stream replaces the poll

In Ballista's pull protocol a worker with a free slot asks for work, and reports in the same call.
So a full worker hears nothing, and the protocol has no way to cancel, to report the counts of a
running task, or to say that an exchange has sealed. Pivots need all three, and need them most
when every slot is busy. A report whose call fails is dropped.

We could have added a second channel, and acknowledgements with resending. Instead the worker opens
one two-way gRPC stream, and the stream *is* its incarnation. While it lasts, messages arrive once
and in order. When it breaks, both ends forget everything, and what was lost is computed again as
after a crash. There is one failure path, and it is the one that the fault tests exercise. The
price: a broken connection costs a healthy worker's outputs.

Every attempt still runs through `execute_query_stage`, which catches its panics, and is stopped
through `cancel_task`. The executor knows an attempt only from its first poll, so a cancellation
that came earlier would be missed. A token therefore remembers it.

## A shared build belongs to all who wait

Tokio's `OnceCell` starts the build again when the task that began it is cancelled, and lets each
waiter meet a dead holder's deadline in turn. A spawned task survives, but goes on after its query
has ended. `worker/src/once.rs` keeps a weak handle on a shared future instead: any waiter drives
it, and it stops with the last.
