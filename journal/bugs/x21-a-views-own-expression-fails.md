# x21, L24: a view's own expression tells of a hidden row (open)

**How it showed.** A view divides by `salary - 2000` and then keeps one department. Its reader gets `22012`, and so
learns that somebody in another department earns 2000.

**Cause.** Only the reader's expressions are kept from hidden rows. The view's own may meet any row of its tables.

**Tests.** `test_x21_…` in `tests/bugs/test_limits.py`, expected to fail.

**Fix.** Not tried.
