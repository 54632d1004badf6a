# One login for three doors and many coordinators

PostgreSQL, Flight SQL and the console must know the same users, at any coordinator, and a change of
rights must hold at once. These choices were made by reading. Only the winners were built.

## Checking a password

| Option | Why not, or why |
|---|---|
| `pgwire`'s SCRAM | It needs the salted password, with which whoever reads the catalog can log in. It also cannot take the verifier that `psql`'s `\password` sends. |
| **Our own exchange over the stored key and the server key** | About a hundred lines on `ring`, tested against libpq and `postgres-protocol`. A password that is sent comes to the same client key as a proof, so both share one verdict and one throttle. |

## Staying logged in

| Option | Why not, or why |
|---|---|
| A table of sessions | A write for each login, and rows to prune. |
| A token signed with the verifier's server key | The salt is public, so a token, or a forged one, would be a way to guess passwords past the throttle. |
| **A token signed with a random key of each user's** | Any coordinator checks it. A new password makes a new key, and so ends every token. |

## Guessing

Refusing after five failures would let anyone behind the same NAT lock an analyst out. Sleeping after a
failure stops nobody who opens many connections, and tells the verdict by its absence. So verdicts,
right or wrong, take turns, and a failure is charged when its turn comes.

## What failed: asking DataFusion which tables a query names

Grants are checked on the names in a statement, so that a view is read with its author's rights. We took
those names from `resolve_table_references`, and reasoned that a name which it missed could do no harm,
since a table that is not pinned cannot be read.

Views broke that. A granted view pins the tables beneath it, for the whole statement. And that function
takes some references to a table for references to a `WITH` query of the same name. A test of eight such
tricks got one query on an ungranted table through. Now the check first gives `WITH` queries names of
their own, by the code that planning uses (`f39df40`).

The arguments of `EXECUTE` had the same opening, found by reading: they are bound after the tables are
pinned, and may be subqueries. The check binds them first.
