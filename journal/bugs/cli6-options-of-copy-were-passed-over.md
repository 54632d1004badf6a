# cli6: the shell passed over the options of `COPY … TO STDOUT`

**Found by** an independent test of the clients.

**How it showed.** It drew a table and ended with 0. Other Flight SQL clients and the console got plain rows too.

**Cause.** Only the PostgreSQL protocol asked for an answer's options.

**Fix.** A session refuses the statement with 0A000 before any row, unless its protocol has said that it obeys them. Flight SQL has no message for such bytes.

**Cost.** A script that sent it through the shell must send the query itself, with `--format csv`.

**Tests.** `test_cli6_…` in `tests/test_flight.py`.

**Second try.** It held in an independent test's own cases.
