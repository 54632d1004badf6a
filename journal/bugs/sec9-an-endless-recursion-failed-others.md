# sec9: an endless recursion made other users' queries fail with 53200

**Found by** an independent test of rights and stress. On workers of 192 MiB, a recursion of 151 columns round a cycle failed small joins after 30 s.

**Cause.** Each round leaves outputs, with two schemas each, and a manifest. They stay until the query ends, and were charged to nobody. The coordinator keeps 19 kB a round,
measured over 4,000 rounds of two columns.

**Fix.** `exchange/src/bookkeeping.rs` charges entries, schemas, the indexes of files and manifests to their query, whose outputs now share equal schemas. The largest query of the user
who has most is evicted when all pass what the worker can reserve. So it is at half of that, if another query's attempt has run alone and still lacks memory.
That attempt waits, and starts again. A recursion fails with 54000 once its query has 50,000 stages.

**Not chosen.** A lower fixed bound would fail large queries that harm nobody. Finished rounds cannot be dropped, since they are the answer.

**Cost.** A recursion on the workers can no longer have over 50,000 rounds, which took over five minutes.

**Tests.** `test_sec9_…` in `tests/bugs/test_worker_room.py`, and `sec9_…` in the exchange, the worker and the planner.

**Second try,** by an independent test of the core. 105 small joins answered beside an endless wide recursion of 70 s, which did not get as far as an eviction.
