# t14: p33's test raced its own statement

**How it showed.** It once waited 60 s for "the first counts" of a statement that had finished in 86 ms.

**Found by** a run of the whole suite.

**Cause.** The test read its small table once beforehand. The worker kept those bytes, so the shut gate held nothing, and the restart had to hit a query of under 0.1 s.

**Fix.** Each statement gets a file that no worker has read, and the test waits until the gate holds it. Statements, fault and the checks of their results are the same. Only the first read and its sum are gone.
A reviewer found the new test stricter, and saw it fail on `2a11e0a` with p33's error.

**Test.** `test_p33_…` itself. In 18 runs, both statements now failed their first try and started over each time. Before, some runs missed the fault and passed.

**Cost.** None.
