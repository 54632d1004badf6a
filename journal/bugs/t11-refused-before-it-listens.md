# t11: the checker blamed a coordinator that had just been killed for not listening

**Showed.** On a loaded machine `test_the_promises_hold_while_nodes_fail` called a refused connection a needless failure. It came
53 ms after the only coordinator had been killed.

**Cause.** A kill counts as over once the next process is started, which is before that listens. Clients wait for a coordinator
before each query, but this one had found the old process, and was then held up.

**Fix.** A refused connection, and nothing else, is also excused by a coordinator's death since the client last found one.
Faults, seeds and limits are as they were.
