# Ending an attempt without ending its worker

One line of SQL killed 12 of 12 workers in 6 s, since its task aborted each and was tried on the next. A
list of 240 kB took workers of 256 MiB past 3 GiB. After a timeout, `levenshtein` kept three workers from
all else for the two minutes that they were watched. Nine functions had guards, of some 490.
[Memory](../docs/memory.md) and [failures](../docs/failures.md#a-query-that-crashes-a-worker) say what holds now.

## The options

The hard part is that a stage starts on every worker at once. Whatever one worker does about it, all do
in the same millisecond, and both copies of every unrepeatable output are on workers.

| Option | What the queries beside it lose | What it costs while all is well |
|---|---|---|
| Attempts in one child process | Every attempt and every output in it, on every worker at once. To keep outputs in the parent, each must cross a pipe. | The program's code is resident twice. That is about 70 MiB, where the smallest budget leaves 48 MiB to reserve. |
| A child for each attempt | Nothing | The same for each slot, and no broadcast table can be shared. |
| Name the culprit, and restart at once | The same as with one child, and for a moment every copy of every stored file. | Nothing |
| **Unwind the attempt. If it cannot be, give up its thread, and restart later, in turn.** | Nothing | A check every 128 KiB allocated |

No child process was built: the budget's arithmetic rules it out. Restarting at once was built, and stays for the
two cases in which nothing else is sound. On a busy machine it took 35 ms from "drained" to "joined", so its
speed was never the objection. What it loses is.

**Unwinding from a failed allocation.** [The governor's page](memory-governor.md) rejected this as undefined. That
is true of unwinding *out of the allocator*. But the allocator may return null, and the hook that Rust
then runs may unwind. Setting that hook is unstable, so a build script compiles those three lines apart,
with `RUSTC_BOOTSTRAP`. That is the price of this design: a later compiler could take the feature away, and the
build would then fail. The standard library's maps have not been hardened against it either, so allocations under 4
KiB are refused last, and the queues that attempts share are shielded.

**A thread that will not stop** cannot be killed, and a jump out of its frames would leave what it was
changing half done. It is held to a fiftieth of a core instead of being parked, so that any lock that it has is
soon free. Tokio cannot do without one of its threads, hence a small executor of our own. A thread for each
attempt would have been shorter, but puts a wake-up between any two turns of 2 ms.

**The guards.** That of `replace` is gone. It assumed that every character matches, and refused results of
100 kB as 10 GB. Those whose size is exact stay: they give a stage the right batch at once, where a refusal gives 32 rows, after
a shortage that the other queries feel.

## Wrong guesses

- **That dropped code stays out for a while.** The hard line first counted half of it as room. A worker
  whose C heap grew then reached 279 MiB of 256, seemingly as its code came back. Since `033eff3` dropped code counts in full, and an emergency stops every thread.
- **That a retry is over once it is dismissed.** Seed 976 of the simulator had poison crash a second retry, after
  the first had been dismissed. A fatal retry now convicts whatever has become of its slice.
- **That only attempts can be poison.** A folded constant of 57 MiB reached both workers as the query's program, outside any
  sandbox. Both restarted, and a lookup waited 12 s later in that run. `e403fb3` bounds programs, and the same statements then
  delayed no lookup by over 0.3 s.
- **That smaller batches would let the list of 240 kB through.** `unnest` repeats it 30,000 times for one
  input row, which is a single allocation of 6.7 GiB. The query fails, alone, with 53200.

## Measured

**The cost was not timed.** In `perf record -F 999` of two workers over the 22 TPC-H queries at scale 1, on `1c505f4`
in a lightly optimized build, 113 of 12,975 samples (0.9%) were in the allocator's wrapper and the sandboxes. That includes
the wrapper that there was before. The watchdog's thread had 0.1%.

`scripts/python -m tests.fuzz.calls --statements 100000 --seed 1 --clients 10` on `1c505f4`, the same build, with three workers of
256 MiB on a machine with a load of about 70. It had no finding.

| | |
|---|---|
| Functions | 497. For 21 it found no arguments that they accept, so those were only ever refused. |
| Statements | 65,344 answered, 2,137 out of memory, 2,044 cancelled after 1 s, and the rest other errors |
| Workers | 365 refusals in their logs, 45 threads given up, 43 restarts |
| The bystander | 8,401 statements, no error, and no wait over 1.06 s |
| Peaks | 228, 229 and 232 MiB. The coordinator and its children: 2,203 MiB. |

555 statements, in 24 functions, ended in `XX000` where a data error would be right. They hurt nobody else.

`cargo run --release --example simulate 0 3000` on `1c505f4` found poison 2,562 times, named 859 innocent attempts beside
it, and blamed none of their queries.

No function that the fuzzer calls aborts or overflows a stack. `tests/test_containment.py` therefore preloads a `sinh` that does.
