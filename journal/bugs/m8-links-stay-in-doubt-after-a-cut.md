# m8: 240 workers on a few cores stayed busy with their links

**How it showed.** In the promise check, `crowd` with seed 5120 on 240 workers, held to eight cores that other work used too.
Links went on changing long after the last cut, and statements did not end. No answer was wrong. Kills alone did it too.

**Cause.** Measured with `perf`, and with the processor time of each kind of thread. The threads of the network had 85% of the cores,
and those that compute 1 to 3%.

- A handshake took about 5 ms, most of it on the curve P-384. The libraries had chosen that for the keys and for the key exchange.
  A worker of 256 MiB keeps 117 connections, so 240 shake hands all the time.
- A late answer had nine others asked to ping the late peer, and had all links surveyed. Each ping could need a handshake, and
  made more answers late. m7 had spared only the survey, and only after a connection's first handshake.
- Each broken link was searched again in every round, for as long as it was broken.
- A listener let 128 callers wait. The kernel dropped the others, 2,000 times in one run, and that looks like a cut.

**Fix.**

- Before it asks anybody, a worker opens a bare TCP connection to the peer. A kernel answers that however busy its process is. If it does,
  the peer is waited for, sets off no survey, and is reported only once the direct ping has failed.
- Surveys use only such connections.
- Searches that no call waits for share one rate in each worker.
- Nodes offer only X25519, new certificates have P-256 keys, and 4,096 callers may wait.

**Tests.** Five `m8_…` in `crates/transport`. `test_m8_…` in `tests/bugs/test_admitted.py` runs the scenario, with `-m long`.

**Cost.** A cut link gets its detour 0.1 s later. With several paused peers at once, a call to one fails up to half a patience later.
Behind a proxy, a detour comes after half a patience and not a third. Certificates that were made earlier keep their P-384 keys, and work.

**Tried.** Putting X25519 first changed nothing: the server ranks the groups by itself.

**Second try.** Eight workers joined and wrote while links let connections open and dropped all data: one link, a ring, and all
from three workers to four. The same links were cut one way. No attempt was retried. The first join over the ring took 2.8 s, where it
had taken 0.9 before the fix, and later ones no longer. Certificates of `2a11e0a` still work.
