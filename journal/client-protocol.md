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
