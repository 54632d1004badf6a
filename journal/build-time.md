# Why the build was slow

## The problem

A cold release build took 166 minutes of processor time, and a change to `dialect` five minutes of waiting.
Our own crates took 68 minutes, without the tests of the largest. They lie in a chain (`dialect`, `executor`, `sql`, `coordinator`,
`server`, the program), so more cores did not shorten it.

**Method.** Times are processor seconds of one `rustc`, with Rust 1.95, on 32 cores that other builds kept overloaded. Each is of one
run. The same crate differed by up to 20% between builds, so smaller differences mean nothing. Sizes are sums of function symbols, by `nm -S -C`.

## What we found

Unoptimised, `dialect` was 48.7 MB in 209,000 functions, of which 3.6 MB were its own.

| Code | MB | Why |
|---|---:|---|
| sqlparser's `Visit` and `VisitMut` | 16.5 | The walk is generic over the visitor, and was compiled 34 times. |
| `stacker` | 7.1 | Each type of node's step is guarded against overflow by a closure of its own: 17,697 of them. |
| DataFusion's `TreeNode` | 9.3 | 72 copies of `Expr::map_children`, and 39 of the plan's. |

## What each change gained

| Change | Crate | Before | After |
|---|---|---:|---:|
| Pass syntax visitors as trait objects, in the new crate `visit` | `dialect`, release | 1,032 | 513, and 22 for `visit` |
| The same for `TreeNode` | `dialect`, release | 513 | 331, and 82 for `visit` |
| Both, among other changes | `sql`, release | 398 | 267 |
| | `coordinator`, release | 666 | 464 |
| Spell out the Flight service's stream types | `server`, checking only | 71 | 21 |
| Box the entry points of the sessions and of the server | `coordinator`, release | 464 | 560 |
| | `server`, release | 482 | 298 |
| | The program, release | 553 | 120 |

Unoptimised, `dialect` is now 13.1 MB. The program's code went from 263 MB to 236 with the walks, and to 217 with the boxes.
A crate's unit tests compile it again, so `scripts/test` gains most of these twice.

**The walks.** `visit` has the libraries' names, so callers changed their imports and little else. The exceptions are
`LogicalPlan`'s inherent methods, which a trait cannot shadow. `clippy.toml` forbids the originals, since one new closure would bring a whole copy
back unnoticed. It costs an indirect call for each node, in planning and in compiling a fragment. That was not timed.

**The Flight service.** Checking `server`, of 5,800 lines, took longer than checking `dialect`, of 31,000. `perf` showed proofs of `Send` and `Sync`.
The first guess was the huge future of `Session::execute`. Boxing it changed nothing: 87 s with clippy, against over 92.
`-Zself-profile` then showed 7 s in each of seven trivial methods, such as `list_actions`. All seven named `Self::…Stream`. It seems that
naming it makes the compiler prove the trait's `Sync` bound for `Service`, which reaches all of sqlparser's types through `SessionState`, and
that under `async_trait`'s lifetime bounds the proof is not cached.

**The boxes.** The wrong guess was right about something else. An `async fn` is compiled by the crate that polls it, so the sessions
were compiled in `server`, and again in the program. A boxed future from a function that is not generic stays in its own crate. It costs one allocation for each statement.

## A whole cold build

This is `cargo build --release --locked -p pivotwell` in a fresh checkout, with the packages already downloaded. Each commit was built once,
with Rust 1.95, on 32 virtual AMD EPYC cores that ran nothing else. The newer commit has other changes too, such as the query profile.

| | `40717ff6` | `7e7b0577` | New over old |
|---|---:|---:|---:|
| Waiting | 692 s | 509 s | 0.74 |
| Processor, user and system | 8,855 s | 7,375 s | 0.83 |
| The program's file | 339 MB | 292 MB | 0.86 |

On average the build keeps only 15 of the 32 cores busy.

## What is left

| Cost | Seconds | Why it stays |
|---|---:|---|
| DataFusion's crates | 3,360 | Not ours. Turning off default features, such as compression, was not tried. |
| Arrow and Parquet 58, beside 59 | 550 | `iceberg` 0.11, its latest, needs 58. |
| `Clone`, `Hash`, `PartialEq` and drops of sqlparser's types | Not timed | Each codegen unit that touches an `Expr` gets a copy: over a third of `dialect`'s optimised code, and of `executor`'s. Fewer units would trade waiting for processor time. |
| Uncached proofs in `async_trait` methods that hold an `Expr` | 20 in `sql`, 12 in `server` | The cure is to expand each method by hand, or `unsafe impl Sync`. |

## The quick profile

Dependencies are built as in a release. Our crates are incremental, and optimised a little or not at all.
A profile with low defaults and a `"*"` override for dependencies would need no list of crates. But `"*"` also applies to build scripts and
macros, which would then be optimised. So the crates are listed, and `scripts/test` fails if one is missing.

`cargo test -p CRATE` resolves features for that crate alone, and would compile up to 47 dependencies again. Naming the program's
package too gives every crate exactly the dependencies of a whole build, which `--unit-graph` confirmed.

| Edit | Then | Waiting, at a load of 70 to 95 | Processor |
|---|---|---:|---:|
| A new function in `protocol`, on which nearly all crates depend | Its tests, the program, and 83 queries on a cluster | 42 s | 181 s |
| A new function and a changed one in `dialect` | The same | 73 s | 60 s |
| None | The simulator's tests, which are the longest and run in parallel | 107 s | 574 s |
| A rebase over changes to most crates | The tests of `server`, the program, and 616 Python tests | 351 s | 814 s |

None was timed on an idle machine. All Rust tests pass in this profile.
