# led17: a refused `restore` with swapped paths stopped later backups

**How it showed.** `restore --catalog backup.db --from catalog.db` was refused. The next `backup --to backup.db` was too, since that now belonged to a catalog.

**Found by** an independent test of earlier leads.

**Cause.** The target was opened as a catalog before it was checked.

**Fix.** `restore` refuses a file that has contents and was never opened as a catalog, by its header alone. `backup --catalog` of such a file works on a copy.

**Cost.** The backup of an empty catalog can no longer be restored into.

**Tests.** `test_led17_…` in `tests/bugs/test_catalog.py`.
