# r1: a lost worker changed an aggregate that was read through a relay

**Showed.** Groups of 5,000 rows were counted as 49 or 9,951 after one kill, with no error.

**Cause.** A relay divided a large output into `Shares`, by the hash of all columns. For partial groups that
includes the states, which differ when the output is made again. One share was then cut from the old output
and another from the new.

**Fix.** An exchange knows whether it holds partial groups, and `slicing::split` divides those by bucket only.
`legality::check_slices` fails the query if any stage or relay is cut otherwise.

**Test.** `test_r1_…` in `tests/bugs/test_core.py`.

**Cost.** One bucket of one output of partial groups is copied by one relay task, however large it is.

**Second try.** Five other aggregates over the same groups: some twenty runs of each on 2 and 64 workers, under
chaos, false statistics and one kill or SIGTERM a run, with a client that read at once. No wrong answer and no
error.
