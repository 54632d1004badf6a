# cli39: the shell's JSON repeated a key

**Found by.** Independent tests of the clients and of everyday use.

**How it showed.** `SELECT *` over a join gave `{"id":1,"id":2}`, of which `jq` and Python keep the last in silence.

**Cause.** A key was its column's name, and a result's names need not differ.

**Fix.** A repeated name gets the first number from 2 that no other column has, as in `id_2`. A refusal was rejected, since such joins are common.

**Cost.** A program that read the last value under `id` now reads the first. The changelog says so.

**Test.** `test_cli39_…` in `tests/test_shell.py`.

**Second try.** None yet.
