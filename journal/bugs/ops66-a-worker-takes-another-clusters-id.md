# ops66: a worker that had lost its cluster's id took another's

**Found by** an independent test of the fixes to recovery.

**How it showed.** With zeros in its `cluster` file it met another catalog, and its own cluster refused it from then on. With 4 KiB of noise there, it still exited.

**Cause.** Since [ops53](ops53-a-damaged-cluster-file.md) a damaged file counts as missing, and the first coordinator's id was written at once. And an id's characters were counted over the whole file.

**Fix.** A disk that remembers a commit records the id only once a catalog has accounted for that. Only the first 36 bytes count.

**A second record** of the id, in `cluster.copy`, tells the worker its cluster when one file is damaged. An older disk gets it at its next join.

**What is left.** With both damaged it cannot know the other cluster for a stranger, so it joins as `ahead of the catalog`, and stops that cluster's answers. Nothing is deleted.
To turn it away is no fix: beside its own cluster's restored backup it looks the same, and there it must stop the answers.

**Cost.** The file is mended up to a round later, so ops53's test now waits for it.

**Tests.** `test_ops66_…` in `tests/bugs/test_histories.py`, and the noise of `test_ops53_…`. The one of the other cluster's answers with both files damaged is expected to fail.
