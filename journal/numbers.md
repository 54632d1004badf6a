# PostgreSQL's numbers in Arrow's columns

## The problem

A result's type decides the arithmetic that follows it. `sum(nullif(k, 0)) / 4` was 2.5 where `sum(k) / 4`
was 2, since every integer expression was a `bigint`, and a list of shapes guessed which of them
PostgreSQL would call `integer`. `round(avg((g <= 29)::int), 2)` was 0.14, since the average was a
double. `floor((2365 / 1.0)::float8)` was 2364. And `day > 2025-06-01` was true of every day. Of the
136 tests in `tests/test_numbers.py`, where PostgreSQL judges values, types and SQLSTATEs, `0e7f972` fails 114.

## How many decimals has a quotient?

PostgreSQL gives each quotient its own scale, for at least 16 digits. A column of Arrow has one.

| Of 40,000 quotients `a::numeric / b`, for a and b up to 200 | Other value than PostgreSQL's | Other `floor(a::numeric / b * b)` |
|---|---|---|
| Always 18 decimals, as at `0e7f972` | 34,167 | 14,331 |
| Round where PostgreSQL does | 0 | 0 |

We had taken the last digits for harmless. They decide on which side of a whole number a result falls.

| A `numeric` of no stated scale is | What it cannot do |
|---|---|
| 128 bits with 20 decimals, as at `2a11e0a` | A quotient below 0.0001, an average above 10¹⁸, or a value's own zeros (q31, q32, q34) |
| 256 bits with 38 decimals, not built | The same, further out: `1e40`, a product of two quotients, and still no zeros. DuckDB and Polars cannot read it. |
| A float of 256 bits under the name of a decimal, not built | Any function of DataFusion's that we had overlooked would silently compute nonsense from it. |
| **A struct of one text, as `jsonb` is** | Be fast, or be skipped by. |

The struct needed no change in joins, exchanges, spills or files, since `jsonb` had been there before. It is compared,
grouped and sorted by a key of bytes. What does not know it fails loudly. Its arithmetic is that of big integers.

DataFusion's planner asks for the type of each operand, and would refuse to add to a struct. So a plan as
written has a decimal in its place, as it has for one of 256 bits, and typing takes that disguise off.

A `numeric(p, s)` stays in 128 bits, and so do its sums and its short products, so the rows of a large table
meet a plain `numeric` only where each is divided, or compared with an average. A choice such as `coalesce(price, 0)` stays there too, unless
its statement could show the zeros.

Roots, logarithms and powers use pairs of doubles where those have the digits, and series of big integers otherwise.
A cast to `double precision` is still the fast way.

## When does an `integer` overflow?

| Option | For | Against |
|---|---|---|
| Compute and return `bigint` | Never fails | The wrong type, and so the wrong sums |
| Check each step in 32 bits, tried and undone (q48) | Exactly PostgreSQL | Queries that have their true answer today fail, such as `i * 7919 % 1000003` |
| **Compute in 64 bits, and check where the value leaves the formula** | PostgreSQL's types, and the plans that we had | `a * b / c` has its true value where PostgreSQL fails |

## One place for coercions

DataFusion still proposes the casts of a node's operands. Each one that it adds is checked against
PostgreSQL's families of types, and is then replaced by our own cast. So a function that DataFusion gains
later is covered without a list. Constants and columns go through the same kernel.

## Guards

| What | How | Not chosen |
|---|---|---|
| `FILTER` | An argument that can fail goes inside a `CASE` of the filter. | Filtering in each of our and DataFusion's aggregate operators. |
| `AND`, `OR` | The right side is tried on all rows, and after an error only on those left open. | A rewrite to `CASE`, which repeats an operand and so doubles at each level. |
| A subquery in a branch | The branch's condition is repeated around what the subquery computes from the outer row. | Joining only the branch's rows, which splits the outer query for each subquery. |

## Wrong guesses

- That registering a function under DataFusion's name replaces it. `power` came back through its alias
  `pow` whenever a session's state was copied, in the order of a hash table.
- That DataFusion's coercion keeps a node's shape. It folds `NOT` into `LIKE`, and a written cast below
  was then taken for an added one. The fuzzer of conditions found that.
- That `NULL::numeric` could have any scale. `CREATE TABLE` finds a column's type so, and for one commit
  a `numeric` column had no decimals.
- That the shortest digits of a float are unique. Rust breaks ties otherwise than PostgreSQL.
