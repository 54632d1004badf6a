# g26: an Iceberg catalog's configuration led the token out of `--allow-path`

**How it showed.** A catalog answered `/v1/config` with another `uri`, or with the prefix `../../admin`. The next request went there, with the token.

**Found by** a reviewer who did not write [g7](g7-iceberg-name-leaves-allowed-path.md)'s fix, in the second try at it.

**Cause.** The Iceberg crate merges that answer into its own settings, and only redirects were checked.

**Fix.** The merged address must be allowed before it is used. The credential goes only to the catalog, or where the operator has said.

**Test.** `test_g26_…` in `tests/bugs/test_gaps.py`.

**Cost.** A catalog that names another address for itself needs an `--allow-path` for that one too.

**Second try,** by a tester. 21 configurations, as defaults and as overrides. No request left the allowed path, but for the prefix `../../api ` (a trailing space), which reached `/api%20/…`. `..%2f` and `..;/` are sent on as they are, below the allowed path.
