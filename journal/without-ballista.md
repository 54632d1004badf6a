# Why Ballista went

## The problem

The README said that Pivotwell stood on Ballista's executor. By then we had replaced Ballista's
[scheduler, its protocol](worker-loop.md) and [its shuffle](exchange.md). Reading the two files that still named it showed what was left:

| We used | It gave us |
|---|---|
| `Executor::execute_query_stage` and `cancel_task` | A map of abort handles, and a `catch_unwind` |
| `BallistaLogicalExtensionCodec` | Nothing that our expressions need beyond DataFusion's default codec |

For that we implemented its traits for engines, stages and metrics, made up job ids and a registration, and
converted its errors back to ours. The executor knew an attempt only from its first poll, so we also kept
a cancellation token of our own, which already did the abort handle's job.

## Options

| Option | For | Against |
|---|---|---|
| Keep it | No work | Each upgrade of DataFusion waits for Ballista's. A reader looks for a dependence that is not there. |
| Use more of it | The README would be true | Its pull protocol and its shuffle had both been tried or read, and rejected. |
| **Remove it** | `worker/src/engine.rs` selects between the token and the plan's future, and catches panics itself | We own those few lines. |

21 packages left `Cargo.lock` with it, among them `prost-build`, `tonic-build` and `sysinfo`.
The change was not timed by itself. It is part of "Split five crates out, drop Ballista, and use the field's words".

## The renaming in the same commit

A script renamed private words that were thought to have one meaning. Three had two, and still compiled: the scheduler's
and the governor's *guest* became a Flight session, a simulated fault's *lasting* (a duration) became `recoverable`, and a kind of
simulated query became a row filter. Reading the word diff found them. Its warning of files with both names found no shadowing.
