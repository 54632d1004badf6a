# n15: the 129th unread answer of a Flight SQL connection hung

**Found by** an earlier review. It had no test.

**How it showed.** With 128 answers begun and not read, every further call of that connection waited for ever.

**Cause.** HTTP/2 allowed 128 streams, and a client's library holds back what exceeds that.

**Fix.** No limit is announced. The coordinator counts for itself, and refuses the 129th answer and the 513th call with 53400. A call counts until the socket has taken its last byte.

**Tried.** To refuse at 128 answers and announce 256 streams. It still hung at 256, for two reasons. HTTP/2 keeps a reply's last message after its body has ended, which the permit on the bytes mended.
And `pyarrow.flight` counts a stream that it has received whole until its program reads it, which no server can see.

**Tests.** `test_n15_…` in `tests/bugs/test_outcomes.py`.

**Cost.** A program with more than 128 readers or 512 calls at once on one connection gets an error, where it used to wait its turn.
