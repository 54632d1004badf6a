# Which work was in history, and not in `18898b89`?

`b99ac9aa`, the tree of `362317e3`, holds features and speed work. It was merged with `-s ours`, which changes no file, since correctness came first.
It has [since been brought in](uniting/).

Of the bugs that it knew, these showed here too, and are fixed: n6, n36, n47, n53, n54, p52, p57, the paused reader (run2), `EXCEPT ALL` (run5),
the drain that races its reader (run1), small files that move back and forth (sto11), and a long query among ever new users (run13).
A part of k81 is open. A long run in one allocation does not show here.
