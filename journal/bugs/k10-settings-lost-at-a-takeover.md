# k10: the shell lost its settings at a takeover, in silence

**Showed.** After a new password, or with more than 2 KiB of settings, the shell went on in UTC and exited with 0.

**Cause.** A pass that was no longer good was thrown away whole. Settings that were too long were left out of it.

**Fix.** When the shell logs in again, it sends the session's part of its old pass in the header `pivotwell-session`.
A pass whose settings do not fit says so, and the new session fails its first statement with 55000.

**Test.** `test_k10_…`. **Cost.** One new header.

**Second try.** Settings made by `set_config`, `SET LOCAL`, `RESET ALL` and in three spellings of a zone outlived a
kill, and local ones too long for the pass failed the next statement.
