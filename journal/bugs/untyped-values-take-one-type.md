# Untyped values were read in another type than PostgreSQL's

**How it showed.** With `'a '`, `$1::text IS NULL OR code = $1` found the `char(4)` `'a'`. And `substring('hello', $1, $2)` with `'2'` and `'3'` gave `ell`,
where PostgreSQL reads a pattern and an escape, and gives NULL.

**Cause.** Inference found a parameter's Arrow type, and of the types of text only `bpchar`. Any other was bound as a quoted constant, which takes a type at
each use. The arguments of `substring` were made positions unless there was only one.

**Fix, of the spaces.** Typing notes which type of text each use calls for, and the first use decides. The operand of a `CASE`, the items of an array and
casts are noted in the syntax tree, as the plan no longer shows them. A connection keeps the result after `Describe`, which tells the client only `text`.
A parameter that is used once, and not in those three places, is still bound as a quoted constant, which means the same there.

**Fix, of `substring`.** Two texts are refused with 0A000, and a hint says how to pass positions. One integer among the two still makes both positions.
The pattern form was not built: it needs PostgreSQL's rule for how much each of its three parts takes, which was not checked against our matcher.

**Found on the way.** Both were wrong before, and are mended. A parameter that is first looked up in a subquery did not take the type of its column.
The items of a cast to `bpchar[]` were texts, so `code = ANY (ARRAY['a ']::bpchar[])` found nothing.

**Other first uses.** Four were known not to decide the type: beside a `name`, alone in a select list, in a `UNION` and in `array_position`. After their fix, a
comparison of over 100 first uses with PostgreSQL showed more: `array_append`, `array_prepend`, a window's arguments and keys, and sort and group keys. All are noted now.
Only statements with untyped parameters do the added work, and it was not timed.

**Left.** A cast to `char(3)[]` is refused.

**A wrong guess.** At first a later use could make a parameter `text` if typing had learned nothing from the earlier ones. A comparison of 464 bindings of two uses
with PostgreSQL and the earlier program showed one newly wrong: `$1 = ANY (SELECT code …)` before `v = $1`. Now only the very first use makes it `text`.

**Test.** `tests/bugs/test_untyped_values.py`, through `PREPARE` and through the protocol, before and after `Describe`.
