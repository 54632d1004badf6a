# sql34: a cast dropped an alias, and another the spaces of a `char(n)`

**Found by** an independent test of other cases of the known bugs, as two leads.

| It showed as | Cause | Fix |
|---|---|---|
| `SELECT id::int signed` called its column `id`. | The parser reads MySQL's `INT SIGNED`. | After `::` and a type, that word is a name. |
| `'1'::char(3)::json` lost its two spaces. | Only a cast to `bytea` was given the padding. | So is one to `json`, which keeps its text. |

`x::int unsigned` stays a cast to an unsigned type, which released versions have. `AS unsigned` is the alias.

**Cost.** None.

**Tests.** `test_sql34_…` in `tests/bugs/test_kept_values.py`.
