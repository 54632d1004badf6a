# One declared SQL type

**The problem.** Several of PostgreSQL's types share one Arrow type. They were told apart by five entries of a field's metadata (a `char(n)`'s width,
`varchar`, the kind of `name`, `"char"` and bits, a stated `numeric(38, 20)`, and an open scale), by an alias on the equality of `USING`, and by two lists in a
table's layout. The binder handed on `name`, and typing `varchar`, so neither saw both. Three walks of the plan found modifiers, each with its own rules. A parameter had
only an Arrow type. Each fix of one construct left the next wrong: [q117](bugs/q117-a-plus-sign-keeps-the-scale.md), then q132, q133 and q139.

**What was built.** `SqlType` is a base and a modifier. One entry of a field's metadata has it wherever the Arrow type says something else. `SqlType::common` is
PostgreSQL's rule for where types meet. Typing carries the base of every text. One walk, in `typing/declared.rs`, finds a modifier when `USING`, grouping sets,
`CREATE TABLE AS` or the description of a prepared statement asks. The catalog converts the earlier marks and layouts as it reads a table.

## Options

Only the chosen ones were built. The others were judged by reading.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where texts meet | In typing | In the binder, as in PostgreSQL. It would have to learn all that typing knows of `char(n)` in arrays, rows and aggregates: a rewrite. |
| How modifiers travel | Found on demand | A mark on every node. Marks hide constants from the rules that look for them, and DataFusion's casts hand a mark on to a value that has lost it. |
| A `text` or `varchar` parameter | A quoted constant that also says its type, where it can meet another text | A cast. JDBC declares every string a `varchar`, and programs compare those with dates and numbers here. |
| A parameter of no type beside a `char(n)` | Inferred and described as `bpchar` | `text`, as before. A driver that declares what it was told would now compare as text, and miss a padded value. |

## What went wrong on the way

- The new fuzzer, `tests.fuzz.meetings`, found 7 differences in its first 1,500 statements. Five were one cause: a stored `timestamptz` names its zone `UTC`, and a cast
  `+00:00`. So the cast counted as another key of grouping sets, and two `timestamptz(0)` met in microseconds. The other two chose among equal numbers.
- Once a parameter was a `bpchar[]`, `code = ANY ($1)` was no longer a list that a scan can skip by: the width in `__character(item, 0)` passed for a number. A look at `EXPLAIN` found it.
- A `text` parameter in `code IN ($1, $2)` stopped matching a padded value. PostgreSQL gives such items the type of `code`, and those of `= ANY (ARRAY[…])` not. Both are `IN` here, so the array's items are now marked.
- 2,350 forms that the earlier program answered with a parameter declared `text`, `varchar` or an array of those were asked again. Nine `varchar[]` beside an array of numbers or dates had become errors, and were mended. Seven had other zeros, by q134.
- `INTERSECT` and `EXCEPT` dropped the left side's copies before converting it, so values that a conversion made equal came out twice. They now drop them afterwards.

## Cost

A plan with no `char(n)`, `name` or `"char"` gets no marks on its texts, but for the lists that `array_agg` and `unnest` make of a `varchar`. No mark is in a finished plan.
`CREATE TABLE AS` types its query once more. Nothing was timed.

## Left

- The layout still has each column's length and rounding, from which writes are checked. They are derived from the `SqlType` when the table is made.
- A `timestamp(6)` column of an earlier version counts as `timestamp`. Nothing stored tells them apart.
- A copy through `ARRAY(SELECT …)`, or through a choice that a constant decides, has no modifier in `CREATE TABLE AS`. It keeps every digit.
- Clients are still told `text` for a `varchar` or a `name`.
