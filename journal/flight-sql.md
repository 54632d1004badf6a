# Flight SQL, and an answer that outlives its connection

## What a client says to go on

| Option | Why not, or why |
|---|---|
| An endpoint for each page, found by `PollFlightInfo` | The protocol's own means. But a driver may poll to the end before it reads, while we make rows only as they are read. It would wait for ever, or we would spool the whole answer. |
| A page number and a row within it | Two numbers, and pages are cut anew for the 4 MiB that gRPC clients take. |
| **The count of rows that the client has** | The ledger knows the count at the end of each page, so this names both. |

A row that is in a socket's buffer when its coordinator dies is lost, so "sent" cannot free a worker's
copy. The shell confirms rows over `DoExchange`. `DoGet` has no way back to the server, so a driver can
change coordinators only before it reads.

## Where a session lives

The protocol suggests cookies, which ADBC ignores unless told otherwise: `SET` would silently do nothing.
So a session is a connection. gRPC reconnects unasked, which would silently lose the settings, so they
also ride in the `authorization` header, which ADBC does send back. A test restarts the coordinator under
a driver to show it.

The PostgreSQL port tells HTTP/2 by its first byte and serves it too. Asking that port for the other's
address would fail behind a proxy or a tunnel.

## Wrong guesses

- That `arrow-flight-reuse-connection://`, listed first, is tried first. ADBC went to the other
  coordinator, which took the query over: every query of a healthy cluster would have moved. An endpoint
  now lists the address that the client called.
- That a cancelled query should end in `CANCELLED`. pyarrow turns that into `KeyboardInterrupt`, so a
  statement timeout ended the whole test run. It is `ABORTED`.
- That an unused ticket can wait a minute. A driver that cancels between `GetFlightInfo` and `DoGet` tells
  the server nothing, and its query ran on. It waits 15 s.
- The first `DoGet` confirmed its rows through a channel that it subscribed to too late, and now and
  then a short answer never ended. It confirms as it sends.
- A shutdown cancelled a starting statement as if its client had, so the shell gave up where it should
  have gone on. The outside checker found that.

## Speed

The target is 500 MB/s for ten million rows. The first version read a spooled frame, cast it and encoded
it one step after another, and missed that on wide rows. Timing each batch at the client then showed
stalls of over 10 ms as well: no slice began while 32 MiB waited, and a fast client drains that sooner
than a slice is made.

`python -m benchmarks.delivery --readers ADBC`: 10,019,468 rows of a join, median (slowest) of three, in
MB/s of Arrow. Our crates were at `opt-level = 1`, and other work kept 13 to 20 of the 32 cores busy.

| | 4 columns | 16 columns | The coordinator's peak in each half, 16 columns |
|---|---|---|---|
| One step after another | 664 (620) | 446 (281) | 392 and 357 MB |
| Encoding on three threads, and reading frames ahead (`da504c6`) | 678 (664) | 574 (571) | 394 and 381 MB |
| And a window that widens for a client that runs dry (`c511644`) | 677 (609) | 630 (573) | 418 and 427 MB |
| All of it, at `96b9e8e` | 606 (560) | 592 (553) | 423 and 425 MB |

The window's gain is within the noise of these runs. With 40 to 130 threads runnable, the three versions
gave 120 to 284 MB/s, in no steady order.

### A miss on the quiet machine

There the same code gave 412 MB/s. Narrow and wide rows came at the same rate of bytes, so we looked
for what is paid by the byte, in one place. ADBC itself is not the limit: from a pyarrow server that
repeats one batch, it took 900 to 1,150 MB/s (and once 491).

| Found | Change (288c4ba, a724d66) |
|---|---|
| gRPC clients take frames of 16 KiB, and `h2` writes and flushes each: 100,000 writes and wakings for this answer, on one task. | What a connection writes in one turn is gathered, up to 256 KiB. |
| Strings arrived flat, were copied into views on that answer's one task, and were cast back. | Rows stay flat, and are cast only for a reader that wants views. |
| 6,643 messages of 260 KB, each a batch in Go and in Python. | About 850 of 2 MB. None spans two slices. |
| The window widened only after the client had run dry, and then it waited 0.2 s for a wave of slices. | It widens by what the client reads in a second. |

With the first three, 16 columns, a partly optimized build against a fully optimized one, at a load of
16 to 21:

| | MB/s, each run | Processor seconds: coordinator | Client |
|---|---|---|---|
| Before | 615, 619, 457, 597 | 9.4 to 11.3 | 7.3 to 8.3 |
| After | 462, 682, 862, 776, and later 779, 662, 593, 464, 709, 552, 614, 704 | 7.3 to 10.6 | 4.1 to 5.1 |

With all four, `python -m benchmarks.delivery --readers ADBC --repeats 5` at a load of 44 to 52, one
build after the other: 597 MB/s (slowest 417) against 302 (213) with 16 columns, and 433 (262) against
315 (253) with 4. The coordinator peaked at 498 and 497 MB in the two halves, against 502 and 521.

The changes were not timed apart, and the fourth on no machine quiet enough to show it. We
also cut result slices to 24 MB. That gave 287 to 309 MB/s against 266 to 381 at a load of 105, and was
not kept.
