# k12: the shell dropped whole answers

**How it showed.** After `||--` and a comment with an apostrophe, only the last statement's answer was
printed.

**Cause.** The shell cut scripts with another tokenizer than the server's, and sent several statements as one.

**Fix.** It uses the server's. A stream that ends in the middle of a page is also no longer taken for the end
of the answer.

**Test.** `test_k12_…` in `tests/bugs/test_clients.py`.

**Cost.** None.

**Second try.** Scripts with semicolons in dollar quotes, escapes, nested comments and quoted names lost no
answer in silence.
