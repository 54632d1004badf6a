# k71: a time zone flipped between two headers, and came back after a `SET`

**How it showed.** After ADBC's header `timezone` had been set twice, the same query gave one date and then another. And a reconnection undid a `SET` that had overridden a header.

**Found by** a tester, in the second try at k68.

**Cause.** The driver sends both values, and whichever differed from the last was obeyed. A pass had only what differed from the old session's start, while the new one starts from the present headers.

**Fix.** Only a header's last value counts. A variable that was once set as an option is always in the pass.

**Tests.** `test_k71_…` in `tests/bugs/test_drivers.py`.

**Cost.** None.

**Second try.** A tester found that this fix ignored a header which changed while the connection was broken. A pass now also has the headers behind its settings.

**Another try,** by a tester. 13 chosen and 10 random orders of headers, `SET`, `RESET` and broken connections. The mended case held. A variable's first header is still ignored if it comes after a `SET` and a broken connection, and `RESET` after a reconnection goes back to the header's value, not to the default. The first of these is mended. After that, 262 random orders of headers and settings held through 496 broken connections.
