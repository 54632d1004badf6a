# cli12: two parameters of equal value became one key of `ROLLUP`

**Found by** an independent test of the clients.

**How it showed.** `ROLLUP (kg / $1, kg / $2)` with 10 and 10 showed a subtotal as a second detail row.

**Cause.** Values are bound before items are matched to keys. A parameter of text was also marked as an item, but not as a key.

**Fix.** A parameter in such a key keeps its number if another has its value. Keys are marked as items are.

**Cost.** One more walk over a statement with several parameters. Left: a key with a parameter still merges with one that has the same value written out.

**Tests.** `test_cli12_…` in `tests/bugs/test_meeting_types.py`.

**Second try.** An independent test of SQL and clients found cli19. See the known issues, and [the drafted fixes](../unreleased-work.md).
