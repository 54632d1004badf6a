# p55: after a failover, a query that was taken over doubled some rows and lost others

**How it showed.** The catalog's standby stopped hearing, a client read half of 3,000,000 rows, and its coordinator and the database died.
If the server hid its timeline, or claimed a synchronous standby, [p30's fence](p30-a-failover-and-a-takeover.md) saw nothing. The query
succeeded with 3,000,000 rows, of which 2,812,500 were distinct, in two runs of three.

**Cause.** The adopter replayed the short journal and went on releasing pages, in another order. By the time that the client came back, the
journal had as many rows as the client, so its ticket looked right. A count says how many rows a client has, and not which.

| Option | |
|---|---|
| An adopter releases nothing until its client is back | Mends this case. But a request that the client gave up long ago looks like the client, and an adopter would stand idle. Not built. |
| Fail every such query when the database restarts | Fails queries at a synchronous failover too, and misses a rollback in place. Not built. |
| Ask the workers what was delivered | They may be lost with it. Not built. |
| **The client carries proof** | Built, with the three rules beside it. |

**Fix.** No rule trusts the catalog to say that it has lost something.

1. Each page goes out with the hash of the latest durable save. The client hands it back, and the journal must have that save, with no later
   replacement of a page that the client has a part of. Otherwise the query fails with 40001.
2. For a ticket with only a count, the pages that an adopter released do not count, since they went to nobody. Each save says whether its author had a client.
3. Each save begins with the hash of the one before. An owner that a rollback has unfenced can otherwise interleave its saves with another's.
4. Each later owner draws a random id, and a worker refuses a query whose owners contradict those that it knows. A lost takeover gives its
   epoch out again, and so the ids of attempts: a worker's output was then taken for another's.

**Shown by** `simulate_failovers`, in which the catalog takes back up to all of a query's commits, and stale requests arrive. In its first 6,000 seeds:

| Taken out | Seeds that fail | Of those, with wrong rows |
|---|---|---|
| Nothing | 0 | 0 |
| Rule 1 | 1 | 1 |
| Rules 1 and 2, as before the fix | 32 | 32 |
| Rule 3 | 1,126 | 1 |
| Rule 4 | 16 | 9 |

The next 60,000 seeds gave no wrong row. One of them, 12,201, broke the simulated client, which read on after its query had ended.
`tests/bugs/test_lost_journal.py` has the real programs, with a real failover.

**A mistake on the way.** A new owner asked for its first save before it had looked whether the journal was empty, and so never began a query whose
journal was. The simulator's first seed hung.

**Cost.** About 20 bytes a save, and one more save before a new owner's first page. Nothing for a query that cannot be taken over.

**What was left.** A client of your own that sends no checkpoint is protected by rules 2 to 4 and by p30's fence, which stays for that reason. It can
still be misled by a rollback that does not show, together with a second takeover. No server can tell from a count.

**Second try.** What was left shows on the real programs. A client reads half of the rows by count, the catalog fails over to a standby from before its first page,
and a request that the client had given up makes as many pages anew. The client was let go on in those.

| Option | |
|---|---|
| Refuse every count after a takeover | Safe, but breaks every client that follows the docs of `40717ff6`. |
| Confirm each takeover on the catalog's quorum | A lost takeover would make the whole catalog stale, and the stale request would still pass. |
| Refuse only a journal with two authors | The lost term is not in the journal. |
| **Take a count only where no save can have been lost** | Built. |

A coordinator notes which queries are running whenever it has proven the catalog. That is after its start, a new run of the database, or 4 s without contact.
For those queries it refuses a count with 40001, at a takeover and in its own term. No clock is compared. The cost is that such a client no longer outlives a
synchronous failover, which the first paragraph shows cannot be told from a lossy one. So p30's test of that now sends its checkpoint. A restore in place under
running coordinators remains, as a limit in `docs/catalog.md`. The simulator does not model this rule: `tests/bugs/test_lost_journal.py` has it.
