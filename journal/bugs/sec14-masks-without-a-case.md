# sec14: a view that masks without `CASE` was not audited

**Found by** an independent test of the fixes of sec10 and sec5.

**How it showed.** With `max(x) FILTER (WHERE …)`, a scan's 0A000 told whose masked value was infinite. Four nested calls of `replace` gave 53200 for one hidden row.

**Cause.** Only `CASE` counted as a mask, and each call's growth was judged alone.

**Fix.** Any expression counts as a mask, and nested replacements multiply. **Cost.** Every hiding view that computes anything from a lake table with times is [audited](../audited-scans.md).

**Tests.** `test_sec14_…` in `tests/bugs/test_hidden_values.py`.
