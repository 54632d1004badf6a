# How do we know that an expression is right?

## The problem

Outside tests found no answer that a pivot or a fault had changed, and a page of wrong ones in
ordinary expressions. Our fuzzers had missed them for two reasons. DuckDB was the judge, and it shares
some of the mistakes. And the one fuzzer that asked PostgreSQL drew from a list of some sixty forms, written by
hand, and compared no types. What nobody had thought of was not tested.

## The fuzzer

`tests/fuzz/expressions` reads PostgreSQL's `pg_proc`, `pg_operator` and `pg_cast`, and tries each entry on our
engine. On `0e7f972` we accepted 2,220 of 3,864 forms. Its first run compared 65,423 cases, and 14,998 differed:
12,530 in type, 1,997 in value, 269 by having a value where PostgreSQL has an error, and 202 in SQLSTATE.

| Question | Options | Chosen |
|---|---|---|
| Which node of a nested expression is at fault? | Grow a random tree and shrink it when it differs. Or build only on what has agreed. | The second. An argument is an earlier expression, used only on rows where both engines agreed, so the root is always to blame and nothing is evaluated twice. The price is that a wrong type hides all that could be built on it, until it is mended. |
| One error spoils a batch. | A statement for each case, or batches that are halved. | PostgreSQL goes first and catches errors on the server. What it answered is one statement to us. Three of its errors are tried singly. |
| Which locale judges? | `C`, in which `upper('é')` is `é`. Or `C.UTF-8`. | The second: it has our order of text, and the letters that users expect. |

## Regular expressions

The patterns were passed to Rust's `regex` as they came. The two syntaxes differ without a word (`\b` is a
backspace to PostgreSQL, `$1` in a replacement is two characters), and so does the match: `substring('abcd' FROM 'a|ab|abc')`
is `abc` there and was `a` here.

| Option | |
|---|---|
| Translate the syntax, and keep Perl's choice of match | Leaves wrong answers. |
| Link a backtracking engine | It has back references, but Perl's choice too, and exponential time on a shared worker. |
| Translate, and ask `regex-automata` only how far a part can match | **Chosen.** PostgreSQL's rule for dividing a match among groups needs nothing else. Back references and look-around are refused. |

The guess was that the groups would take many rounds of fuzzing to get right. The first long run, of 242,983 cases, had 7 other values, all of
a word's boundary before a combining mark, which is now a listed difference. `~` stays DataFusion's operator on the translated pattern, since
there only the set of matching texts counts.

## A type for JSON

`jsonb` was text, so 10 was less than 9 and a UUID in capitals found no row. Arrow has no JSON type.

| Option | |
|---|---|
| Metadata on the field, as Arrow's extension types have | Every `CASE`, `coalesce` and union would have to carry it, and one that did not would fall back to text in silence. |
| An unused string type, such as `LargeUtf8` | Every function of text would take it, and our Parquet schemas make all strings one type. |
| A struct of one named field | **Chosen.** It goes wherever a value goes, and whatever has not been taught about it refuses it. It has to be unwrapped for Flight SQL and exports. |

A UUID is 16 fixed bytes, as in Parquet. None of these options was built and measured: they differ in what they get wrong, not in speed.

## SQLSTATEs

DataFusion and Arrow tell most errors apart only by their words, and we searched the whole message, values included. So
`CAST('table function' AS int)` was 42883. Now only the words that open a message decide, and our own functions raise their states directly.

## Auditing the excuses

An excuse is a function that lets a listed difference pass. Someone who had written none of them read each beside its entry.

| Excuse | What it let pass | Now |
|---|---|---|
| Exact sums of floats | Any finite number, if an input had an exponent or ten digits. Any value where PostgreSQL overflows. | Ours must be the exact result, computed in fractions. This at once found `regr_sxx` giving `Infinity` for an overflow. |
| Overflow inside a formula | Any value. | It must be PostgreSQL's for the same formula in 64 bits. |
| A combining mark at a word's edge | Anything, errors too. | It must be PostgreSQL's for a letter in the mark's place. |
| A `time` read from a timestamp | Any time. | It must be PostgreSQL's without the `T`. |
| 20 decimals | An error in the 15th digit of a product, and in the 28th of anything. | Only of the functions that the entry names. The entry had promised 28 digits of a power of a quotient, which was untrue, and is corrected. |
| Equal `jsonb`, two zeros, lists of lists | `true` for `1`. The sign of a zero sum. Any value for `{}`. | None of these. |

The excuse for a date that is wrong in two ways still passes any 22007 for 22008. It changes no value.

`char(n)` was listed and changed answers: `'a'::char(3) = 'a  '` was false, and a stored `'a  '` was not `'a'`.

| Option | |
|---|---|
| Refuse the type | Too many schemas have it. |
| A struct, as for JSON | Every function of text, every scan and every skip would have to learn it. |
| Store it without padding, and note its width on the field | **Chosen.** Sorting, grouping and joining need nothing. Where `CASE` or an aggregate drops the note, the value is plain text, as it always was, and that is listed. |
