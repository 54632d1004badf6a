# x12: `pivotwell cluster` put the catalog's password in the coordinator's arguments

**How it showed.** `ps` showed the URL from `PIVOTWELL_CATALOG` to every account.

**Cause.** Every flag of a node is spelled out, so that its command in `cluster.json` can bring it back.

**Fix.** A URL that has a password is written to `DIR/catalog.url`, which only its owner can read, and the
coordinator gets `--catalog-from` with that file. The environment would not do, since the command must work by
itself.

**Tests.** `test_x12_…` in `tests/bugs/test_security.py`.

**Cost.** One more flag, and one more file.

**Second try.** Reading the two fixes together showed that SQL could reach `catalog.url`. It is now among
Pivotwell's own files (x13).
