# Why the suite took 40 minutes, and failed by chance

## The problem

At `18898b89`, `scripts/test` took 38 to 54 minutes from a fresh clone on 32 cores, and was about to gain 2,000 tests. A cold build took 10 minutes,
and the Python tests waited for the test binaries, Clippy and the Rust tests too. They had 16 processes. Idle clusters took 5,100 of 13,400 core seconds,
in a shuffled run on 7 cores.

## What each step gains

Only the whole was timed on the real suite. The last column says how each figure was found.

| Step | Gain | How we know |
|---|---|---|
| Build in a cache | Dependencies, about 6 min, always. Our own crates, 4 to 6 min more, if the commit was built before. | The cold build's file times, and runs 2 and 4 below |
| Keep data, tools and packages there | Data and tools take 3 s, and not 141 s. The packages took 90 s. A cold build hides both. | Runs 1 and 4 |
| 32 processes, not 16 | 639 s: 1,347 to 708 | Run 4's durations replayed. Tests are faster with 16, so this overstates it. |
| Longest batch first | 48 s: 708 to 660 | The same replay, against the same batches in file order |
| Rust tests and lints beside the Python tests | Up to 390 s, less the processor time that they take from the others | Run 4. They were not timed by themselves. |
| Close a shared cluster when its module ends | 0.056 core for each that is gone, of up to 56 in 8 processes | Measured before. **Not measured by itself afterwards.** |
| `RUST_BACKTRACE=0` for the Rust tests | The server's tests take 0.4 s, and not 327 s, where the variable was set | One test catches 3,705 panics. Both were timed under load. |
| 8 processes for `alone`, longest first | 107 s, against 186 s with 3 | Run 4, and a run on 7 cores |
| Delete the folders of a module's fixtures | At most 7.0 GiB of disk, and not 11.3 | Runs 4 and 2 |

## Where the time goes now

Run 4, on 32 virtual cores. Some other work ran beside it, most of it during the build.

| Phase | Seconds | Limit |
|---|---:|---|
| Build of nearly all our crates | 373 | None, for a commit that was built before |
| Python tests, with the Rust tests beside them | 702 | 640: the machine computed for 20,600 core seconds, other work included |
| `alone` | 108 | 73, its longest test |

In the second phase the cores were 67% in user code, 24% in the kernel, 8% idle and 0.5% waiting for the disk. No function of the kernel had more than 4% in `perf`.
Replayed, half, nine tenths and all of the processes end within a second of each other, so there is no tail to cut. More processes would gain at most the idle 8%.
What is left is to give the processor less to do.

## The cache

| Option | Verdict |
|---|---|
| One target folder for all checkouts | Not built. Cargo goes by file times, so a checkout with older files gets another's code, and a clone rebuilds all our crates. |
| A compiler cache | Not tried. It is one more tool to install, and does not keep what is linked. |
| **One copy of the sources, written only where the content differs, under a lock** | Cargo's own rule is then exact. `tests/test_runner.py` builds three checkouts with old file times in turn. |

Three things could still have been stale. Data sets were known only by name, so their folder is named after their generators. A console that npm failed
to bundle would have stayed in the program, so that fails the run and is cleaned. And the next checkout replaces the program, so each run takes a copy.
mypy's and npm's work is not kept: it takes 30 s beside the rest.

Between runs 2 and 3 an edit of the console reached the program through the cache, as did one of `transport` between 3 and 4. Each turned a failing test green.

## Failures by chance

| Test | Cause | Now |
|---|---|---|
| run10 and its five siblings | Two processor clocks within 9% | [A benchmark, and given clock readings](bugs/run10-a-shuffles-time-is-undercounted.md) |
| `test_catalog_wait.py` | Its query takes 0.75 s, and could end before the crash. It was not seen to. | The workers are paused until then. |
| `test_a_query_that_never_ends…` | It compared two waits at one moment. | It waits until only one has grown. |
| `test_q62_by_default…` | It read a table that an earlier test's fixture had made. Batches begin anywhere. | It asks for the fixture. |
| `test_a_group_that_reaches_only_the_coordinator…` | **The product's.** A task behind a cut link was outrun before its read had waited 0.3 s. So the link was never doubted, and four of six workers lost every race. | Silence counts across cancelled reads. On a fresh cluster the test passed 1 time of 4 before, and 4 of 4 after. |
| `test_a_drain_under_a_busy_reader…` | Not chance: its 300 MB no longer fit what a coordinator fetches unread. | It has 253 MB. |

To find tests that lean on others, one case of each of 1,462 short functions with a shared fixture was run with fresh fixtures. Only the test of links failed.

x8, k73, r6, s27, x22 and g13's first were suspected for their sleeps. As read, a lost race lets them pass without their scene, and cannot fail them, so they are unchanged.
The limits of x7, c16, p16, t4, k44 and g13's second are unchanged too. They held in every run below, at loads of up to 170.

## The runs

Each is `.ci/run` from a fresh clone. In the first three, other builds and tests kept the machine overloaded, so their times say little.

| Run | Commit | Processes | Seconds | Of them, until the program was linked | Result |
|---|---|---:|---:|---:|---|
| 1 | `65142c92` | 20 | 283 | | The server did not compile yet. Five lints failed. |
| 2 | `a0b5f444` | 20 | 1,832 | 235 | 31 Python tests, four lints and one example's build failed, so no Rust test ran. |
| 3 | `1bc12eb0` | 24 | 2,184 | 832 | The drain's test and Clippy failed. |
| 4 | `3361745e` | 32 | 1,183 | 373 | **Passed:** 10,785 Python tests and 823 of Rust. |
| 5 | `482d4eb4` | 32 | 807 | 2 | **Passed,** with a warm cache: 10,923 Python tests and 826 of Rust. A build at the lowest priority ran beside it. |
| 6 | `026e2a60` | 32 | 694 | 2 | **Passed,** with a warm cache and nothing beside it. |

No run began with an empty cache, though the same commands filled this one from nothing. `scripts/test --changed` was not timed with a real quick build.
