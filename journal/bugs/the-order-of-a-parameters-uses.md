# A parameter's uses were typed in another order than PostgreSQL's

**How it showed.** With `'a '` bound to an untyped `$1`, `GROUP BY c, v = $1 HAVING c = $1` lost a row, where `c` is a `char(4)` and `v` a `varchar`.
Windows, `DISTINCT ON`, an unused `WITH` query, `IN`, `BETWEEN` and the rows of an `INSERT` differed too.

**Cause.** Uses were numbered as the syntax tree was walked, and [two earlier fixes](untyped-values-take-one-type.md) added exceptions one at a time.
A use that typing could not see was skipped, so a later one decided without notice.

**Options.**

| Option | Outcome |
|---|---|
| More exceptions | Each earlier round of them left new cases. |
| Refuse every statement whose uses disagree | Simple, but refuses `$1::text IS NULL OR code = $1`, which tools write. Not built. |
| Number the uses in PostgreSQL's order, and refuse what still cannot be told | Chosen. |

**The rule.** In a statement that PostgreSQL accepts, the first use that it analyses decides. `inference/order.rs` has that order.
`inference/text_type.rs` plans the statement and reads what each use calls for. If all uses of a parameter agree, no order matters. Otherwise it binds
the earliest such parameter and plans again, since that can change what another's neighbour is. It gives 42P08 if the statement reads a `char(n)` and:

- the first use is not in the plan, as in a named window that nothing uses;
- the uses had to share a name, because the select list repeats a key of `GROUP BY`;
- a second use is analysed before the first has its type and calls for another, which PostgreSQL mostly refuses too.

**Found by the generator.** `tests.fuzz.untyped_texts` also runs a fifth of its statements with PostgreSQL's types declared, which tells a fault of comparing from one of inference.
In its first 6,500 statements it found that `array_position` did not convert a `text` to its array's `char(n)`, that a parameter among columns in `IN` lost its type, and
that `$1 = ANY` of a `varchar[]` was no `text`. Reading PostgreSQL's rules beforehand had shown that `IN`, `= ANY (ARRAY[…])` and `CASE x WHEN` each convert mixed texts differently. That is `typing/text_lists.rs`.

**Cost.** Only a statement with an untyped text parameter that also reads a `char(n)`, a `name` or a `"char"` is planned more often: once, and up to twice more for each parameter whose uses disagree.
It was not timed. About one generated statement in 70 is refused that PostgreSQL answers, mostly for the `GROUP BY` case.
