# con16: the editor stopped answering during a script of thousands of statements

**Found by** an independent test of the console.

**How it showed.** 3,000 statements took 65 s in a browser and 13.5 s without one. With 5,000 the page did not answer for 30 s.

**Cause.** Each event drew the list of all statements so far.

**Fix.** Events are drawn together, 50 ms after the first of them. The end is drawn at once. **Cost.** That delay.

**Test.** `test_con16_…` in `tests/bugs/test_console_reports.py` counts the drawings.
