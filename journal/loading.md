# Loading rows from a client

`COPY FROM STDIN` was refused, and each row of a driver's batch was a write of its own.

## How a client's rows reach the workers

| Option | For | Against |
|---|---|---|
| The coordinator decodes them, and plans them as constants | No new path | One core decodes all. A second CSV reader. Rows cross the planning sandbox. |
| Stage them as files on workers, and load those | One write of any size | Staged files need their own copies, clean-up and accounting. |
| **Cut the raw text at records, and send each part with its task** | Workers decode in parallel, with the reader of the servers' files. A retry sends the part again. | The coordinator holds what may be retried. |

We chose the last. To bound what is held, a load is a series of rounds of at most 32 MiB, each an ordinary write, and all in one
transaction. The next round arrives while one is written. Binary `COPY` and Arrow's batches are printed in the text format on the
coordinator, so that all loads convert values by the same rules. That makes them the slower ways.

## Batches

A driver sends `Bind` and `Execute` for each row, and one `Sync`. Each `Execute` is answered in a held buffer, and the rows run as one
`INSERT` with many rows of `VALUES`. So a batch has exactly the types and conversions of its statement. If it fails for a reason that one
row may have, halving finds the first bad row, and the replies from there on are taken back. The cost is that each value is planned as a constant.
