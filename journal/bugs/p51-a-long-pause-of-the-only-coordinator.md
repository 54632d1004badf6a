# p51: a long pause of the only coordinator fails a streaming query whose rows can vary

**How it shows.** The only coordinator pauses for 70 s, and nothing else fails. A query with a window with ties, which has printed 85,654 rows,
ends in 40001. The error is explicit, and the rows before it are right. It is a way into [p18](p18-random-rows-lost-twice.md) with one fault,
where the documents say two. It breaks the promises C1 and B16.

**Found by** the promise check: `long_alone`, seed 7201, 200 s, at `fdbcb376`. It struck 1 of 201 statements.

**Cause,** from the log. After about 70 s of silence each worker's HTTP/2 ping times out (`PING_INTERVAL` and `PING_TIMEOUT` in
`crates/transport/src/socket.rs`), and it joins anew under a new id. So all outputs count as lost at once, both copies of the unrepeatable ones too.
The workers left after pauses of 70 and 77 s, and not after those of 53 and 57 s. A repeatable query computes its rows again and goes on.

**Fix.** A worker keeps its stream to a silent coordinator until another coordinator needs it, or the silent one answers on a new connection and not on the old.

**Rejected.** TCP's own timeouts in place of the pings: a paused process's window fills, which Linux then treats like a dead peer, and a frozen machine acknowledges nothing.

**Cost.** After a cut of over 70 s from its only coordinator, a worker may join 5 s later. While no coordinator answers, it keeps its outputs on disk.

**Tests.** `test_p51_…` in `tests/bugs/test_remainders.py`, which is long, and `p51_…` in `crates/transport/src/control/silence.rs`.
