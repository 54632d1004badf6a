# How do we know that nothing is parsed and then ignored?

`TABLESAMPLE BERNOULLI (0)` returned every row, `WITH ROLLUP` gave no total, `5 * 1_000` was 5, and
`BEGIN READ ONLY` let a table be dropped. We read the parser and DataFusion's planner field by field for
more of the kind, and wrote each down as a statement that must fail. The program at `0e7f972` ran 80 of
the first 94 without a word. They are `REFUSED` in `tests/test_obeyed.py`.

They were lost in four places, and each has its own net.

| Lost by | Example | Net |
|---|---|---|
| The tokenizer | `1_000` is `1 AS _000`. `/*! + 1 */` is run, as in MySQL. | Constants are read as PostgreSQL reads them. |
| The parser | `a NATURAL CROSS JOIN b`, `count(*) FILTER FROM t` | Each keyword of the text must be in the printed tree. |
| The planner | `FOR UPDATE`, `abs(x) FILTER (WHERE false)`, `ORDER BY count(*) OVER w` | Each field of the tree has a verdict. |
| The session | Modes of transactions, savepoints, twelve settings that were only remembered | A value is taken only if it asks for what happens. |

## A verdict for each field

| Option | |
|---|---|
| Turn off the dialect's switches | Many clauses have none: `FOR UPDATE`, `TABLESAMPLE`, `WITH (NOLOCK)`. |
| Look for the clauses that are known to be ignored | What we had, for `* ILIKE`. The next upgrade adds more in silence. |
| **Take each node apart with no `..`** | A new field does not compile. A new variant is refused, or does not compile. |

The tree cannot show what never reached it, so the keywords are counted too. That costs one printing of
each query. Words that only say the default, such as `OUTER` and `AS`, are not counted. Of the 20,795
queries and inserts in PostgreSQL's regression tests, this check refused none.

## Isolation

`REPEATABLE READ` was accepted and meant nothing. Refusing it would turn away psycopg2's read-only
sessions and `pg_dump`'s preamble. Keeping it in full would pin every stored file for as long as any client
sat in a transaction. A stored table only gains rows, so its id and its count of rows are its version, even
across compactions. The transaction remembers those, and a query that finds others fails with 40001. That
is an error which such a client must expect, though PostgreSQL would not raise it in a transaction that only reads.

## Where a sample is taken

A filter on `random()` would have been three lines. But it cannot be repeated, so its output needs a second
copy and a lost one can fail the query, and `REPEATABLE` would depend on the slices. Instead the scan
hashes the seed, the file's location and the row's position, beside where it leaves out Iceberg's deleted
rows. The seed is drawn at planning and is part of the program, which a takeover reads from the journal.
The planner sees an ordinary filter. The location is in the hash because otherwise every file would give
the same positions, and a table of one-row files all or nothing.

## Keys

`PRIMARY KEY`, `UNIQUE` and the length of a `VARCHAR` were documented as not enforced, as in most warehouses.
A load that ran twice then doubled every total. Refusing them would refuse nearly every schema that is brought
from elsewhere, so they are enforced, by an ordinary query: a count over each key of the new rows, and a join
with the table. Two writers could each pass that check, so a write commits only if no rows were added since it
was planned, and otherwise runs again. A lock would have needed a lease, and a way to break it. `REFERENCES`
would also tie the dropping of one table to another, and is refused unless it says `NOT ENFORCED`. On an external
table, `NOT NULL` and a length are the writer's promise, as on PostgreSQL's foreign tables.

## A wrong guess

Two strings in a row are one in PostgreSQL, or else an error, and we made them so everywhere. That broke
`OPTIONS ('table' 'a.b')`, which a test of samples on Iceberg found.
