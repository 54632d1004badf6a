# rev5: `ceil` and a constant pattern tell of a hidden row

**How it showed.** As [sec4](sec4-an-extreme-value-in-a-hidden-row.md), with `ceil` of an infinite `numeric`, or a pattern with a back reference.

**Found by** an independent review of the design.

**Cause.** Those of sec4 and [sec5](sec5-an-error-of-another-class.md).

**Fix.** Theirs.

**Cost.** Theirs.

**Tests.** `test_rev5_…` in `tests/bugs/test_hidden_values.py`.

**Second try.** It held in an independent test of 618 pairs of expression and type.
