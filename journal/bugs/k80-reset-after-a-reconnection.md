# k80: `RESET` after a reconnection went back to a header's value

**How it showed.** Set ADBC's header `timezone`, `SET` another zone, break the connection, and `RESET`. That gave the header's zone, and without the break UTC.

**Cause.** A new session began with the headers of its first call, and with the user's defaults as they were by then. So `ALTER USER … SET` also changed a live session at its next reconnection.

**Fix.** The pass carries the first session's first values, and the last value of each header. A successor begins with the former, and obeys the headers that differ from the latter, as any session does. That replaces the list of variables "once set as an option" from [k71](k71-a-header-and-a-setting-disagree.md).

**Cost.** Headers and a user's defaults now count towards the 2 KiB of settings that a pass can carry.

**Tests.** `test_k80_…` in `tests/bugs/test_flight_reconnections.py`.

**Second try.** A session option given at ADBC's connection held. A header of 1,100 bytes, which counts twice, now costs one 55000 at a reconnection, where it cost none.

**The long header.** A header whose value the pass has already, as a first value or a setting, now names that value's place. So it counts once. Earlier passes are read as before.
