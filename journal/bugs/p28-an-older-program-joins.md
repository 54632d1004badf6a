# p28: a node of an older program is not refused (open)

**How it showed.** A caller that names the version of `2a11e0a` passes the check of versions, though the messages between
nodes have changed since: an assignment has a new field, and so do marks.

**Cause.** The version that nodes compare is the package's, `0.1.0`, and no change of the protocol raises it. The messages
do not describe themselves, so during an upgrade one node can misread another's.

**Tests.** `test_p28_…` in `tests/bugs/test_admitted.py`, expected to fail.

**Tried.** Nothing yet.
