# ops10: the console showed a stale catalog's history to a dropped administrator

**Found by** an independent test of the operator's tools.

**How it showed.** Between a restore and `RECOVER`, `/api/queries` gave every user's SQL to an administrator who had been dropped since the backup.

**Cause.** `Visitor` let the unproven catalog say who was exempt from its proof.

**Fix.** `Visitor` always awaits the proof. The two routes that are needed to mend the catalog, the header and the editor, ask for an `UnprovenVisitor`. The editor's
statements have their session's proof.

**Cost.** The console's history is refused while the catalog is stale.

**Tests.** `test_ops10_…` in `tests/bugs/test_histories.py`.
