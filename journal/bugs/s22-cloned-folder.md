# s22: a worker on a cloned folder hid the original's files

**How it showed.** Both workers were `active`, and a table of one copy gave XX001.

**Cause.** The roster kept one worker for each disk id, and dropped the other in silence.

**Fix.** A coordinator refuses a worker while another address has a stream with that disk's id
(`transport/src/control/claims.rs`). The worker logs why, and goes on trying.

**Tests.** `test_s22_…`.

**Cost.** A disk that moves to another address while its old stream is still open waits: 3 s under the same name, and up
to 60 s under another.

**Second try.** A clone that joins while the original is down keeps the original out (s30).
