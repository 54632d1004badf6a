# r13: a page that the client was in the middle of was dropped with its marks

**How it showed.** Seed 10014210 of the simulator ended in 40001 after a takeover, though no worker had failed.

**Found by** the simulator, in 200,000 new seeds.

**Cause.** The new owner did not hear from a worker for a second, and set about making its outputs again. One slice had written both a page of the
answer and an outer join's marks. To replace the marks, it told the worker to drop all that the attempt had written. The worker came back, and
obeyed. Then the client asked for the rest of that page, which no other attempt can give.

**Fix.** An attempt is not dropped while the client may still need its page.

**Test.** `r13_…` in `crates/simulator/src/tests.rs`. 10,000 runs with only pauses and coordinator faults did not reach it again, with or without the fix.

**Cost.** Such an attempt's outputs stay on its worker until the query ends.
