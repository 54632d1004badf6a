# c3: one short query took all of the coordinator's memory

**Showed.** A series of 10^15 rows joined to a small table took 2.5 GiB in 3 s. So did a union of 100 such
series, or 113 cursors.

**Cause.** All slices of a stage are made at its launch. Their number had a ceiling only for light work, and
only for each scan.

**Fix.** A query may be a bounded number of slices ahead of those that it has committed, and each stage gets
half of what is left. The bound grows with the cluster, and shrinks with the queries that were running when it
came, so their sum grows only as a logarithm. A scan may always have a slice for each row group, since its
planning was charged for those.

**Test.** `test_c3_…` in `tests/bugs/test_stability.py`.

**Cost.** A huge series or row group is cut coarser, above all on a crowded coordinator.

**Second try.** A union of 60 series had the right count and sum, and a join of 10^12 rows under `LIMIT 1`
answered at once. One of 10^15 rows ran until its timeout, and the next query was served. Memory was not
measured.

**Third try.** 100 such joins at once, each over 10^15 rows, took the coordinator to 1.2 GiB, and 900 such series in a
union to 167 MiB. A lookup beside them waited 0.5 s at most.
