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
| **Round where PostgreSQL does, and store 20 decimals** | 0 | 0 |

We had taken the last digits for harmless. They decide on which side of a whole number a result falls.

| Not built | Why |
|---|---|
| A scale for each quotient, by its operands' types | `a / b = c / d` would be false for equal ratios in columns of different types. |
| 256 bits | Joins, exchanges and the arithmetic kernels have fast paths only for 128. |
| A decimal with its own scale in each row | No file format or Arrow client has one. |

The price is the range. A quotient must now be below 10¹⁸ instead of 10²⁰, so the average of the very
largest `bigint`s is error 22003, with a hint. An error was preferred to a silent difference.
Constants get exactly PostgreSQL's scale.

Choosing the scale costs time too. Alone in a loop, on a busy machine, the general routine took three
times as long as a division at a fixed scale, and one for 64-bit operands 1.6 times. The second is
tried first, and a property test holds it against the first. In a whole query on a lightly optimized
build that gain did not show: `sum(p / q)` over 10 million rows went from 0.19 s of the workers'
processor time to 0.58 s. It has not been timed on a release build.

Roots, logarithms and powers of decimals are decimals, as in PostgreSQL. A double has too few digits
for them, so they use pairs of doubles, or big integers. `ln` of a decimal now costs about ten times
the processor time that it did. A cast to `double precision` gets the old speed back.

## When does an `integer` overflow?

| Option | For | Against |
|---|---|---|
| Compute and return `bigint`, as before | Never fails | The wrong type, and so the wrong sums |
| Check each step in 32 bits | Exactly PostgreSQL | `a = b - 53` could fail, and the planner does not move what can fail |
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
