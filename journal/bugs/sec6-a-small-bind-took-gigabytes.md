# sec6: one small Bind message took gigabytes of the coordinator

**Found by** an independent test of rights and stress. A binary list of 10,000 times `1e131000` has 140 kB, and took 1.3 GiB. Four such messages stalled every socket for 30 s.

**Cause.** All parameters were decoded on a thread that serves sockets, and charged afterwards. A zero with a large weight also cost time, for digits that were then dropped.

**Fix.** Each value is charged to `max_prepared_size` as it is made. The decoding runs under the user's meter, and leaves the socket's thread once it has over 64 KiB
of input or has allocated 1 MiB. A numeric's leading zeros are never written.

**Cost.** A Bind of over 64 KiB changes threads twice.

**Test.** `test_sec6_…` in `tests/bugs/test_coordinator_memory.py`.

**Second try,** by an independent test of the core. The fix held for 5 kinds of expanding parameter.
