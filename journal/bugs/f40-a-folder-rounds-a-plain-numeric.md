# f40: a folder's value was rounded in a column of plain `numeric`

**How it showed.** A table declared `rate numeric` and was partitioned by it. The folder `rate=1.50` read with other digits than it has, and a longer value was rounded or refused.

**Found by** a reviewer of the files' fixes, who wrote none of them.

**Cause.** Partition columns were excepted when plain numerics got a type with a scale for each value.

**Fix.** The exception is gone.

**Test.** `test_f40_…` in `tests/bugs/test_files.py`.

**Cost.** Only tables that are declared from now on get that type.

**Second try,** by a tester. 13 filters and 4 aggregates, joins and sorts over 9 odd folder values, against a stored copy. It held.
