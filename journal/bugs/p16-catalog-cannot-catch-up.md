# p16, L11: a lost embedded catalog costs every write since its last backup (open)

**How it showed.** Back up, insert, lose the catalog, restore and accept. The confirmed row is gone, and its file is set
aside.

**Cause.** The catalog is the only record of a commit. The disks are told its stamp, which shows that it is missing, and
not what it changed.

**Tests.** `test_p16_…`, expected to fail.

**Tried.** Only a design, and no code. A commit would send its edits to the disks with its stamp, each naming the stamp
before it, and `ACCEPT CATALOG` would replay the longest unbroken chain. Three things are unsolved. A commit is told
only to most disks, so the chain must be pieced together from several, and must last until the next backup. Edits hold
password verifiers and the options of buckets, and the key that would seal them is in the catalog that was lost. And the
keeper's own commits raise the revision with no stamp, so a replayed commit needs a new one. Nothing shows that a fix is
impossible.
