# rec5: a write of the shell failed if one of several coordinators paused for over 3 s

**How it showed.** The owner of a long `INSERT` paused for 5 s. The shell said 08006.

**Found by** an independent check of clients' records under faults.

**Cause.** A connection had one patience, chosen when it was made: 2 s if there was another coordinator.

**Fix.** Each connection has the long patience. The shell watches for 3 s of silence itself, and only around work that can move. The coordinator says in a header
whether a transaction is open, and then nothing can. A shell that has only learned of the other coordinators now leaves a silent one after 3 s too.

**Cost.** A write whose coordinator has vanished without a reset fails after 60 s, and not 3 s.

**A remainder.** If a transaction was in the middle of a plain query, another coordinator adopted that after 4 s, and the transaction was lost. A driver got 55006.
An owner now tells the others which of its queries can move at no loss. Any other is adopted only after the 10 s that a write is allowed.
To make such queries unrecoverable would have been simpler, but the shell would then lose their rows when the owner is killed.

**Considered.** A second, patient connection for writes. Cursors and prepared statements would not be in its session.

**Tests.** `test_rec5_…` in `tests/bugs/test_staying_clients.py`.

**Second try.** An independent test only reran these tests, which passed.
