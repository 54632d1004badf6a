# q133: a `varchar` or a `name` is taken for `text` after a few rare choices

**How it shows.** `'a '` of a `varchar` is unequal to `'a'` of a `char(4)` if it comes out of `VALUES (v), (c)`, or out of `(SELECT $1)`. A column that
`CREATE TABLE AS` makes of `coalesce(a_name, a_text)` does not cut later rows to 63 bytes.

**Found by** a tester of the SQL fixes, in second tries at q115 and q120. It is what those left, and was so before them.

**Cause.** Both types are a mark on a field, which each construct must hand on. By reading: a union with a `char(n)` takes all marks off, a bound parameter
has none, and `coalesce` keeps that of a `name` only if all of its operands have it.

**Fix, of two of the three.** In a set operation or `VALUES` beside a `char(n)`, a `varchar` keeps its mark if the first typed input is one.
A `coalesce` that starts with a `name` is one, and cuts the texts after it. Nobody but their fixer has tried to break these.

**Tried.** A parameter of any type of text is bound as a quoted constant. A build that took a subquery of such a constant for a `varchar` mends
`(SELECT $1)`, and breaks two cases that are right today: a parameter of `text`, and `(SELECT 'a ')`. So it was dropped. A parameter would have to
carry its declared type beside Arrow's, from both `PREPARE` and the protocol. That was not tried.

**Test.** `test_q133_…` in `tests/bugs/test_statements.py`.

**Second try,** by a tester. About 1,600 statements over pairs of texts. Still wrong: a `varchar` after a `NULL` or a quoted constant in a set operation or `VALUES` is taken for text, `coalesce` of a name does not cut if it also has a constant, and a padded constant that comes first in `INTERSECT` or `EXCEPT` does not match a `char(n)`. Newly wrong: a set operation of a `varchar` and a `name` can be taken for a `varchar`. That is q139.

**Fix, of the rest.** With [one declared type](../declared-types.md), a parameter carries its type from `PREPARE` and from the protocol. `test_q133_…` in
`tests/bugs/test_declared_types.py` binds each type of text in each place.

**Third try,** by another tester. 240 bindings of five types beside a `char(n)`, and 7,979 cases of the parameters' fuzzer. Every declared type held. An *untyped* parameter that PostgreSQL infers as `text` still loses its
trailing spaces beside a `char(n)`, as it did before: `$1::text IS NULL OR code = $1` with `'a '` finds `'a'`. It is bound as a quoted constant, which takes a type at each use. That is [mended too](untyped-values-take-one-type.md).
