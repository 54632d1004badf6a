# ops16: a frozen coordinator that was replaced deletes parts of the next export

**How it showed.** A coordinator was paused among an export's moves, and started elsewhere under its name. The next export was confirmed. The old process woke, and the folder lost `part-00000`.

**Found by** an independent test of the operator's tools.

**Cause.** A coordinator counts as gone once its name is taken. The old one's move failed, and it deleted its parts' names, which were now its successor's.

**Fix.** Before it deletes a part, an export marks itself and looks whether it still has its claim. Without it, it touches nothing. With it, the successor finds the mark and
[uses other numbers](ops15-late-requests-change-an-export.md).

**Cost.** The old process leaves an empty mark under `_staging-…`, which readers skip.

**Tests.** `test_ops16_…` in `tests/bugs/test_exports.py`.
