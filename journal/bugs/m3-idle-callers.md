# m3: a worker that all others had called could not scan

**Showed.** After one query in which 1,000 workers read one holder of 192 MiB, plain scans on the idle cluster
failed with 53200.

**Cause.** A worker bounded the connections that it makes, and not those that it accepts. Each keeps buffers
that nothing can spill.

**Fix.** `transport/src/socket/idle.rs` keeps as many idle callers as the worker keeps connections of its own.
Beyond that the longest idle is sent GOAWAY, which loses no call. If as many again ignore that, the oldest is
dropped. A connection with a call on it is never touched, so callers that are all busy at once are still
unbounded.

**Tests.** `test_m3_a_worker_with_many_idle_callers_can_still_scan`,
`m3_the_longest_idle_connection_goes_and_a_busy_one_never`, and among the long runs
`test_m3_a_worker_that_all_others_have_called_can_still_scan`.

**Cost.** On a cluster with more workers than that bound, more handshakes. Two short locks for each call.

**Second try.** The long test then failed in another way on 16 cores. After its query was cancelled, the 1,000 workers never
calmed down: 12,000 changes of links with no cut. Each late answer had a worker ask nine others, and each of those pings needed
a handshake. With m7 there were 300 changes, and 63 scans were right before the test's ten minutes ran out, on a crowded machine.
Since then the direct ping's head start also follows how late such pings have been, and only 16 links are tried again at once
(`m3_late_answers_…`). Under load, or just after a short cut, a detour can therefore be found up to one patience later.

With [m8](m8-links-stay-in-doubt-after-a-cut.md)'s fix the long test passes.
