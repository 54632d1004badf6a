# g10: one cancel request went round for ever

**How it showed.** With two coordinators at the default `127.0.0.1:5433` on two machines, one request made
over 20,000 connections in 3 s.

**Cause.** The request was passed on unchanged to the owner's address, which led back to the sender.

**Fix.** It is passed on under a code of its own, and such a request is never passed on again. The owner
confirms it. Without that, it goes through the catalog as signals do, where at most 256 wait. The secret is
now the session's own, and the separate table of keys is gone.

**Tests.** `test_g10_…` in `tests/bugs/test_gaps.py`.

**Cost.** A new code among the startup packets, and a new field in the coordinators' news. Through the catalog
a request takes up to two rounds of 200 ms.

**Second try.** 900 cancel requests for process ids of no coordinator held up nobody.
