# k68: a rollback undid a setting that every call's header repeated

**How it showed.** A time zone was given as an option of an open ADBC connection. After the next `rollback()` dates were UTC's again.

**Found by** a tester of the clients and connectors.

**Cause.** The header was obeyed once, as a `SET` inside the transaction that the driver had opened unasked.

**Fix.** Headers and session options also change what a rollback goes back to.

**Test.** `test_k68_…` in `tests/bugs/test_drivers.py`.

**Cost.** None.

**Second try.** A tester found k71.
