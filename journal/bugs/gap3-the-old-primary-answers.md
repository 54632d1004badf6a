# gap3: a coordinator that was cut off with the old primary answered without end

**Found by** an independent test of two primaries and network cuts.

**How it showed.** The other side dropped a table and a user. A minute later that user still read the old rows on the small side.

**Cause.** A proof lasted for as long as the same database answered.

**Fix.** A coordinator that has seen another, or a standby, renews the proof for each statement, by asking the replicas after it has begun. It does so too before
it fills an emptied disk, changes the set or deletes a file. See [the quorum](../catalog-quorum.md#histories-and-proofs-that-hold).

**Rejected.** A proof that lapses after some seconds. It leaves those seconds of old answers, unless every new primary waits them out, and it does not mend n4.

**Cost.** One call to the replicas for each statement in such a cluster. With PostgreSQL its queries stop while a quorum could be elsewhere.

**Tests.** `test_gap3_…` in `tests/bugs/test_histories.py`.
