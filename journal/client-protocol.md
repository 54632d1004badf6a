# Serving the PostgreSQL protocol

A result must stream in constant memory, and a query must end promptly when its client cancels,
times out or goes away, also before the first row and while the client is not reading.

The choices below were made by reading the libraries. Only the winners were built.

## The connection loop

| Option | Why not, or why |
|---|---|
| `pgwire`'s handlers | Its portal collects a whole result. Its loop does not read the socket while a handler runs, so a client that leaves a silent query is not noticed. |
| **`pgwire`'s messages and TLS negotiation, under our loop** | One task reads the socket all the time, and every wait is under one `Interrupt`. |

## Rows

`arrow-pg` finds each value's type again for each row, and passes decimals through a 96-bit type.
We choose a writer for each column of a batch, and write `DataRow`s straight into the send buffer.

The coordinator's whole processor time (from `/proc/PID/stat`, so with fetching and verifying the
slices), in text format, for psycopg's `execute` on TPC-H at scale 0.1. Three runs each, with our
crates at `opt-level = 1`, on a machine with twice as many busy threads as cores:

| Query | Rows | Seconds |
|---|---|---|
| `SELECT a.l_orderkey, b.l_comment FROM lineitem a JOIN lineitem b USING (l_partkey) WHERE a.l_linenumber = 1` | 4,653,122 | 1.6 to 2.0 |
| `SELECT * FROM lineitem` (16 columns) | 600,572 | 1.2 to 1.4 |

## Encoding on several threads

Ten million rows of a join, to libpq in chunks, by `scripts/python -m benchmarks.delivery`. These are
release builds on a machine with a load of 20 to 45 on 32 cores, the median (and slowest) of three.
The builds are an hour of other work apart, so not all of the gain need be the encoding's.

| Million rows a second | 4 columns, text | 16 columns, text | 16 columns, binary | Coordinator's peak |
|---|---|---|---|---|
| On the connection's task (`12644a5`) | 2.26 (2.19) | 0.59 (0.56) | 0.59 (0.50) | 444 MB |
| **Four batches ahead, on other threads** (from `d571032`) | 6.73 (6.65) | 1.08 (0.85) | 1.02 (0.99) | 514 MB |

Memory was the same in both halves of each run. A batch is encoded ahead only up to 2 MiB, and the rest
as it is sent, because a batch of string views can stand for far more bytes than it holds.

The guess was that encoding was the only limit. At a load of up to 90, the 16 columns took 14 s, and
`EXPLAIN ANALYZE` of the same query, which encodes nothing, still took 6.9 s. The likely cause, not
confirmed, is that a result's slices are larger than the release window, so that workers and client
take turns.

## Parameters

| Option | Why not, or why |
|---|---|
| Replace placeholders in the logical plan | The query must first be planned without its parameters' types, so a bound query could fail or be typed otherwise where the same one written out works. |
| **Replace them in the syntax tree, with typed literals** | Bound and written values take one path. The plan with placeholders serves only to infer types, and may fail. |

A wrong guess: that DataFusion infers the types in `LIMIT $1` and `x = ANY($1)`. psycopg sends
strings and lists of strings with no type, and both failed until we inferred them ourselves.

## What failed

The first test of back-pressure used a join with a fan-out of tens of thousands. No row came, since
a result slice is released only when it is whole, and the cluster's folder grew to 51 GB in under
two minutes. Back-pressure holds back slices that have not begun, and does not bound one that has.
