# The dialect, the file formats and the console

## What was built twice

| Thing | Kept | Why |
|---|---|---|
| `aggregates/lists.rs`, `typing/text_lists.rs`, the types of parameters | That of `18898b89` | Each had every case of the other, and later ones. |
| The precedence of JSON's operators | The parser's hooks of `18898b89` | `b99ac9aa` spelled each as a name between two `\|\|`. Its `?`, `?\|` and `?&` are now plain operators too. |
| Dates in a CSV load | Both | The reader takes dates and microsecond timestamps in the session's zone and `DateStyle`. Other types are cast only to find a bad line. An external table casts as it did, since the new reading would have dropped an offset that the cast moves to UTC. |
| The console's script, draft, held rows and time limits | Those of `18898b89` | They also say what was saved. "Open in the editor" adds to the draft, where the other replaced it. |

## Conflicts that git did not show

- **`cast_time` had two fourth arguments.** One keeps apart the casts to different zones, and the mere presence of the other meant "day first". Together, every date would have been read day first. The flag is now the fifth.
- **A view's record** needs both a column's name now, for `RENAME`, and its type then, for a column of CSV that gets its first values. `ReadColumn` has both.
- **A subquery's domain could copy a lookup.** `subquery/domain.rs` rebuilds the joins that it needs, and shared only their right sides. A lookup is a join that keeps one of several matches that tie, so the two copies could differ, and a row would lose its subquery's result. The whole join is now computed once. `a_lookup_whose_row_another_subquery_reads_is_made_once` fails without that.

## Rules, and their tests

| Rule | What was done | Test |
|---|---|---|
| Files agree with their folders | The reader of any list of rows checks partitions that the footer does not prove, refuses periods, and makes pandas' index from the rows' positions. `FORCES_NOT_NULL` is among the rules that are taken off a column. | `formats/src/scan/tests/folders.rs`, `no_rule_of_a_load_stays_on_its_columns` |
| Views trust only total functions | `array_overlaps` and `__first_match_by` are only harmless. So a hiding view with one is computed apart. | `a_hiding_view_trusts_neither_overlaps_nor_lookups` |
| One decider of order | `ASOF` and `PIVOT` are bound to nodes that `typing/order.rs` knows, and lookups are made after it has put its keys in. | The last tests of `tests/test_row_order.py` |

## What the tests found

- **The random expressions draw from both lists of forms, so the same seed made new ones.** One showed a difference that both programs had: `CASE a WHEN b` missed an error of `b` where `a` was NULL. An excuse in the judge was the other way. Instead, such a `CASE` now gets a comparison in each `WHEN`. One whose operand is volatile, or has a subquery or a `CASE`, still misses that error, since the operand would be repeated.
- **A first test of order asked too much.** A series that is joined reaches the client in any order, as the manual says and as `18898b89` does under forced pivots. `ASOF JOIN` is such a join.
- **A bad date in a load got 22P02 for 22008,** since our first union of the two readers wrapped its cause.
