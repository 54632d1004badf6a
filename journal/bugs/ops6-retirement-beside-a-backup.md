# ops6: a retirement never ended if a backup named files with more copies than workers stayed

**How it showed.** A table of three copies was backed up, and replaced with two. One of three workers then stayed `retiring`, and nothing said why.

**Found by** an independent test of the operator's tools.

**Cause.** A kept file wanted its old count of copies, and only live tables were checked against the workers that stay.

**Fix.** `Manifest::copies_of` lets a file that is in no live table do with one copy on each worker that is not retiring. Repair and the count of short files both use it.
A worker that is merely away still counts, so no fault lowers the number.

**Cost.** None.

**Tests.** `test_ops6_…` in `tests/bugs/test_retirement.py`.

**Second try,** by an independent test at `366277be`. It held in that test's own variations.
