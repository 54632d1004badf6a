# t2: the demo's test wanted a pivot that had kept a slice

**How it showed.** `test_the_demo_pivots_survives_and_cleans_up` failed now and then under load, with right answers.

**Cause.** The test was wrong. If a running slice reports before the first commit, the pivot rightly comes earlier and keeps none.

**Fix.** The test asks for a pivot with slices still to run, and for both equal answers. `test_midflight.py` holds its queries, and
asserts that slices are kept. The demo no longer says that slices were kept when none had committed. If its join is over before it could kill
a worker, it now runs it again, up to five times. That race was found by reading, and has not been seen.

**Test.** `test_the_demo_pivots_survives_and_cleans_up`, replaced.

**Cost.** None.
