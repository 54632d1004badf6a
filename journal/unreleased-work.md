# Which work is in history, and not in the product?

Each was merged with `-s ours`, which changes no file. Take a commit with `git cherry-pick`.

| Commit | Holds | Why it is left out |
|---|---|---|
| `b99ac9aa`, the tree of `362317e3` | Features and speed work | Correctness came first. |

Most of their tests are here already, as expected failures.

Of the bugs that `b99ac9aa` knew, n6, n36, n47, n53, n54, p52, p57, the paused reader (run2) and `EXCEPT ALL` (run5) are fixed here.
Not yet tried here: a drain that races its reader, and small files that move back and forth.

A long query among ever new users starved here too, which is [run13](bugs/run13-a-long-query-among-ever-new-users.md). A long run in one allocation does not show here. The writer does allocate up to 19 MB at once,
but reserves it first: its peak was at most 0.2% above its reservation. And `spills` with seed 59104 failed no query for memory.
