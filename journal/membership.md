# Who is a member, and how one leaves

A worker runs whatever its coordinator sends, and gives its outputs to whoever asks. So a port that
is open to the network had to be closed to all but the cluster.

## A certificate proves membership, not an address

These options were weighed, not built.

| | For | Against |
|---|---|---|
| One for each host, naming its address | The usual TLS check | Must be issued again for every new or moved node, and fails behind NAT or a proxy |
| One for each node, all with one name | A log could say which node called | The authority's key must be kept to add a node. Without roles or revocation, any one stolen key still opens everything |
| **One for all nodes** | Adding a node is copying a folder, and the authority's key is never stored | A leak means changing them all |

Nodes check only the authority and the name, so a firm with its own authority can have the second.

The membership is a value of the process, not an argument. Passing it down would have let one call
site of `connect` forget it, and speak plain text without any error.

## Handshakes are ours, not tonic's

Tonic can do TLS itself, and runs handshakes side by side. Its source shows no bound on their number,
logs a refusal only at `debug`, and calls `accept` again without a pause when descriptors run out.
`transport/src/handshake.rs` does those three things in under 100 lines. When it is full it drops the
oldest handshake, since refusing the newest would let 1,024 idle sockets lock every member out.

## What it costs

`scripts/python -m benchmarks.encryption` shuffles 502 MB among four workers. Medians of nine turns:

| | Workers' processor time | On the clock |
|---|---|---|
| Plain text | 2.56 s | 0.31 s |
| TLS | 2.80 s | 0.37 s |

That is about 0.5 s of processor for each GB shuffled. The machine was fully loaded with other work
and our own crates were barely optimized, so the difference says more than the ratio. AES-128 and the
32 KiB read buffer were chosen from reading rustls, and not timed apart. `pivotwell cluster` pays
this on loopback too: it keeps other users of the machine out, and every test runs what a real
cluster runs.

## A drain is one report

The worker says `Draining`, and the scheduler ends its stream once it runs nothing and no ledger
relies on it. A broken stream already meant "drop everything", so no new order was needed, and a
drain that is cut short at any moment is a crash, which queries already survive. The deadline is the
worker's own, because the coordinator may be the thing that is stuck.

Outputs are not moved to other workers. That would shorten a drain under a long query, but copy much
that is never read again. At the deadline they are recomputed, and only if a slice needs them.

The simulator's `a_drain_that_has_time_costs_no_work` plays 1,000 seeds. Broken on purpose:

| Break | Caught by |
|---|---|
| `Ledger::relies_on` ignores outputs | 579 queries retried work, where none may |
| `takes_work` ignores `draining` | "w1 was given a task while it drained" |
