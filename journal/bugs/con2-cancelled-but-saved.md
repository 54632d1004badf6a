# con2: the editor said "Cancelled." of a write that was saved

**Found by** an independent test of the console, in a browser.

**How it showed.** Of 11 cancels near the end of an insert, all said so, and 7 were saved. A lost answer read as a coordinator that could not be reached.

**Cause.** The editor closed the connection and wrote the outcome itself.

**Fix.** Cancel is a request of its own, with the session's key from the answer's header, and the editor reads on. It holds for all later statements, so it cannot fall between two, and it works at any coordinator. Whatever ends a script without the coordinator's word is called unknown, with 08007.

**Cost.** A browser cannot tell a request that was never sent from a lost answer, so both are called unknown.

**Tests.** `test_con2_…` in `tests/bugs/test_console_reports.py`.

**Second try.** It held in an independent test's own cases.
