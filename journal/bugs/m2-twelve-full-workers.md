# m2: twelve full workers failed a write, however many others had room

**How it showed.** 53100 after 15 s, on a cluster of which most workers had room.

**Cause.** Each worker's own trouble counted as a failure of the slice, and the twelfth ended the query.

**Fix.** A failure that rules out one more worker is not counted, and the next is tried at once. Once every worker has
been ruled out, failures count as before. That also covers holders with damaged outputs, and workers with no room to
spill.

**Tests.** `test_m2_…`.

**Cost.** A failure that every worker would have is tried on each before it ends the query.

**Second try.** A write outlived a paused zone of 18 workers, in 6 s. With that zone full instead, two writes succeeded at once.
