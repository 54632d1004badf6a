# Decisions

Each file has the problem, the options with their numbers, what was chosen, and the guesses that
were wrong. A file tells how things stood when it was written: [the docs](../docs/design.md) say
what holds now, and [the benchmarks](../benchmarks/README.md) have the latest figures.

Each bug that has been found has a file in [`bugs/`](bugs/): how it showed, its cause, its fix, its test and what the fix cost.
What had only been suspected, and what came of it, is in [`suspicions/`](suspicions/).

## Adapting

| Question | Outcome |
|---|---|
| [How can a running join change its plan?](remaining-work.md) | The plan is rewritten to be only the work that remains, so a pivot has nothing to compensate. |
| [Which errors does an answer need?](deferred-errors.md) | An error travels with its row, and is raised only if the row gets far enough. |
| [What saves a query when the sample is wrong?](running-joins.md) | Each running slice is projected by itself, a half-written exchange can be split at, and changes are earned with work. |
| [How can the order matter less?](order-matters-less.md) | Each row chooses its next join, which cures cycles. Reducing all inputs first was built and taken out. |
| [What runs first?](what-runs-first.md) | Scouts, and then build sides. Under random lies TPC-H moved 3.3 GB, against 16.3 with all at once. |
| [Which join order survives being wrong?](join-order.md) | An exhaustive search of bushy trees, on each key's domain. A rule for calendars was built and taken out. |
| [Where did a lie outlive the counts?](regret.md) | In eight places, found by comparing plans on a new schema. A trial now counts what runtime filters leave. |
| [Which Bloom filter?](runtime-filter.md) | Our own, of one word a key. It took 382 ms where a library's took 1,062. |
| [What keeps a tall plan from stalling all queries?](tall-plans.md) | Rough estimates above 32 levels. 255 full joins held the scheduler for 106 s, and now for 4. |
| [Where are row groups ruled out?](skipping.md) | In the planner, before a scan is cut. A lookup's processor time fell from 63 to 23 ms. |
| [How can a join move nothing?](in-place-joins.md) | Each slice reads the parts of the other table that true bounds allow, and pivots if that is too much. |
| [Why did late columns break the fifth promise?](regret-after-late-columns.md) | They were chosen once, from the catalog. Now counts choose again. |
| [Which buckets are hot?](false-hot-buckets.md) | Those that stand out in the whole exchange. By single outputs, all 4,096 were. |
| [How does a query stop making pairs that it only adds up?](aggregate-early.md) | It groups a side in mid-query, into exact states and a weight. Only counts choose that. |
| [Why did some lies still cost twice the time?](regret-of-many-tables.md) | A sample could not prove that a key is one, and one greedy pass was not enough. |
| [How long may the planner hold the thread?](bounded-planning.md) | For its counted fuel. Then it pauses, and a journaled entry lets it go on. |
| [How does the scheduling thread keep room, on 1,000 workers?](a-scheduling-thread-with-room.md) | Copies of the planner run elsewhere, placement follows news, and a crowd's slices stretch. |
| [How does it serve a crowd on thousands of slots?](a-crowd-on-thousands-of-slots.md) | Large loads keep their stripes, stages narrow, and queries at the back pause. Two aims are still missed. |
| [What happens to a scattered slice?](scattered-slices.md) | It is set aside, and the rest of its join stays in place. |
| [How is skew split on a large cluster?](skew-by-key.md) | By key, and not by bucket. |

## Running a query

| Question | Outcome |
|---|---|
| [DataFusion's optimizer, or our own passes?](dialect.md) | Our own, with one algorithm for every subquery. |
| [Does SQL still answer wrongly in silence?](checks-of-sql.md) | Not in 100,000 drawn statements, nor in orders under faults. |
| [How is a double count noticed?](double-counting.md) | Each join counts the copies that it makes of a summed row. |
| [How do we know that an expression is right?](referee.md) | PostgreSQL judges every function in its catalog that we share. The first run found 14,998 differences in 65,423 cases. |
| [Where does a coordinator run users' SQL?](sandboxes.md) | In child processes that the kernel bounds, and that ask it for tables. A crash of its own is announced, so that nothing is sent again. |
| [How do PostgreSQL's numbers fit Arrow's columns?](numbers.md) | Each quotient is rounded where PostgreSQL rounds it. With 18 fixed decimals, 34,167 of 40,000 differed. |
| [Where do intervals get their order, and a session its zone?](time.md) | Both while planning: no operator has an interval as its key, and the zone is written into the plan. |
| [How do we find wrong answers that we cannot think of?](second-judge.md) | With other engines' tests and random conditions, judged by PostgreSQL. All were where we had trusted a library. |
| [How do we know that nothing is parsed and then ignored?](obeyed.md) | Each field of the tree has a verdict that the compiler asks for, and each keyword must survive printing. |
| [What does a definition promise about files that others write?](declared-limits.md) | Limits are checked on the values that are read, and a line that readers disagree on is refused. |
| [How does a view hide rows from a planner that reorders everything?](hiding-views.md) | What cannot fail goes in, a computed column keeps the rest out, and plans and counts are withheld whole. |
| [What if a view can fail on a row that it hides?](isolated-views.md) | It is computed whole, before anything of its reader's. |
| [What keeps the value beneath a NULL from being read?](beneath-nulls.md) | Operands of functions and pages of answers are blanked. |
| [Who resolves names?](binder.md) | A binder of our own. |
| [How are types that share an Arrow type told apart?](declared-types.md) | By one `SqlType`, with one rule for where types meet. |
| [What becomes of a view whose text is read otherwise?](rereading-stored-views.md) | It is respelled once, keeps its columns, and gets the right rows. |
| [Which order do rounds and series keep?](unasked-order.md) | Their own, carried as a column to whatever can observe it. |
| [Which subplans are computed once?](shared-subplans.md) | Volatile `WITH` queries by name, and equal aggregates by meaning. |
| [What is a worker sent?](worker-loop.md) | Fragments of ids that it compiles itself, over one stream that is its incarnation. |
| [Whose Parquet scan?](scan.md) | Ours, which defers late columns only when few rows survive. |
| [Where did the processor time go?](operators.md) | To Snappy, finding groups and one sort. Ours now do the common case, and hand the rest to DataFusion. |
| [Why did a giant group take minutes?](tiny-batches-in-a-sort.md) | One wide state made every batch of its sort tiny. |
| [Whose hash join?](join-table.md) | Ours, which spills, and chooses among four layouts by the spread of its keys. |
| [Whose exchange?](exchange.md) | Ours, verified and in memory while it is small. Scattering and LZ4 were built and taken out. |
| [How narrow can a shuffled row be?](narrow-rows.md) | It is packed once, and sent as it lies. A join's table keeps codes and narrow numbers. |
| [When are wide columns read?](late-columns.md) | Once their row has survived, by its position in the snapshot. |
| [What does a scan decode?](decoding-survivors.md) | Each column only for the rows that are left. |
| [How are many groups found?](many-groups.md) | By the hash of wide keys. A partial aggregate that gains nothing gives up early. |
| [How does a join avoid testing every pair?](range-joins.md) | It searches the ranges within each key's rows. |
| [What keeps a worker within its memory?](memory-governor.md) | Reservations that never wait, backed by a look at the real process. |
| [How is an attempt ended, and not its worker?](enforced-budget.md) | By an allocator that refuses, and threads that can be given up. Workers restart later, in turn. |
| [Which options for the allocator?](allocator.md) | Four arenas that keep pages for 60 s: half the page faults, for 15% more memory. |
| [Which groups need no shuffle?](own-keys.md) | Those whose key only one slice can have. |
| [How is a key divided that is hot on both sides?](hot-keys-in-ranges.md) | Both sides are sorted once, and a sampled row bounds each task's candidates. |
| [What do random joins show?](generated-joins.md) | That an order for making all pairs is wrong once they are only added up. The search now weighs grouping. |
| [How is a window's giant partition divided?](giant-windows.md) | By ranges of its order. |
| [How narrow can a key be?](narrow-keys.md) | UUIDs are 16 bytes, and a few short words are digits. Other texts stay views. Half of the best engine's time is not in reach this way. |
| [Can codes pass from the page to the aggregate?](narrow-form.md) | Yes, behind a step that widens them for all other operators. The freight joins gain, and those of `warehouse` do not. |
| [How fast is the last build?](last-measurements.md) | Level with the faster peer at best on unseen joins. It serves 1.8 times the queries of `18898b89`, with a worse p99 at 60% of that. |
| [Does a stored join index pay?](join-index.md) | A prototype takes a third to a seventh of the processor time. Keeping it right is not built, so it is not in the engine. |
| [How are many short partitions evaluated?](batched-windows.md) | They are counted into place, and a batch of them is evaluated at once. |
| [How is a giant group's median found?](giant-percentiles.md) | A random sample brackets it, and the values outside are only counted, where they lie. |
| [What do vector loops gain?](vector-loops.md) | Up to 15% of a suite's processor time. |

## Sharing, surviving and scaling

| Question | Outcome |
|---|---|
| [Whose task runs next?](fair-shares.md) | That of the query which would finish first under even shares, in turns of a core. |
| [How does a worker share its cores?](turns-by-time.md) | By rank, and then by time computed. By turns, a join beside costly scans never ended. |
| [How long will a query take?](forecasts.md) | As long as its rank says: running stages by their own pace, and later ones by prices. |
| [What becomes of a query that would take too much?](parking.md) | It is parked, and keeps its work. Groups share by weight. |
| [Who fails when something runs out?](user-limits.md) | The user who has the most. An unread query gives up its place. |
| [What was left to break, once statements were contained?](breaking-containment.md) | Plans, footers, rows for clients, and a worker full of one user's tasks. |
| [Why did lookups wait for 23 seconds?](overdue-queries.md) | Underestimated queries were all overdue, and were served as they came. Now the shortest go first. |
| [What do short queries wait for?](peak-hour.md) | Cores, stale ranks, places, the catalog's disk and paused workers. |
| [How short can a lookup's way be?](lookups.md) | One task, which gives up and is run as stages if it turns out large. |
| [Why did stages end late?](stragglers.md) | They waited for slow workers, which are now remembered, relieved of their files and raced early. |
| [How long to wait for a silent worker?](recovery.md) | Hardly at all, since a second attempt is harmless. With what the simulator found. |
| [Why are healthy workers called slow?](false-alarms.md) | A hot key is enough on 64 workers. These are the counts from before [its fix](bugs/n29-healthy-holders-were-called-slow.md). |
| [How should recovery weigh its cost?](recovery-by-cost.md) | Spend on doing without a worker what waiting for it has cost. Nobody is stopped, and nothing is deleted. |
| [What does a broken link cost?](detours.md) | A detour through a third worker, or at last through the coordinator. Only a worker that many cannot reach is left out. |
| [What may an idle or a full link cost?](quiet-links.md) | No ping and no detour. Small tables are kept where they are read. |
| [Why did statements fail for no reason?](needless-failures.md) | A worker was believed that a file was lost, a write was not allowed to start over, and a last holder was not waited for. |
| [How does a query outlive its coordinator?](takeover.md) | A journal of the state machines' inputs is replayed, and the workers say what still exists. |
| [Who is a member, and how does one leave?](membership.md) | Whoever has the one certificate. A drain is one report. |
| [What grows with the square of the workers?](many-workers.md) | Calls and connections. Small stages get few workers, and wide exchanges get relays. With what failed on 1,000 machines. |
| [What does a shuffle's time go on?](fewer-bytes-in-a-shuffle.md) | Bytes, and visits to short runs. TLS is a fiftieth. |
| [What is left to gain by the grid?](keys-without-their-buckets.md) | The bits of a key that its bucket implies, and help for a slow column. A byte costs little more than in plain TCP. |
| [Should a reader wait for a lost output?](waiting-for-a-lost-output.md) | Yes, if it has worked for longer than that takes to make. |
| [How do a shuffle's rows reach their readers?](packs-and-grids.md) | Once for each worker, directly or through a grid. |
| [How wide is a shuffle?](wide-shuffles.md) | As wide as its data, with outputs laid out for their readers. |
| [How do broadcasts reach a thousand workers?](routes.md) | Along a tree. |
| [How does a stage end sooner?](ends-of-stages.md) | With more waves of smaller slices. |
| [How does a connection outlive its coordinator?](gateway.md) | Through a gateway, and an id for each commit. |
| [What did the first runs on separate machines show?](first-runs-on-separate-machines.md) | 48% efficiency on 240, and no join finished on 1,000. |
| [And the second on 240?](second-run-on-240-machines.md) | Joins in place are three times as fast, and leave workers idle. |
| [Why did scans of striped tables leave workers idle?](striped-scans.md) | The scheduler cut and offered the wrong slices. |
| [Where does a late holder's work go?](work-stays-with-its-holders.md) | To the holders of its second copies, along chains. Not to readers. |
| [Why did queries wait for a few workers?](tails-and-turns.md) | Slices with several second holders, a rank that workers lost, and races that found no place. Not for a turn. |
| [How does a long query gain ground?](long-queries.md) | By short slices, copies made while it writes, and going first once it is well begun. |
| [What makes the slowest 1% slow?](ranks-and-the-slowest-queries.md) | Mostly long queries that meet, which costs a perfect cluster a slowdown of 2 as well. Also prices that were never measured. |
| [What do joins in place read from peers?](reads-from-peers.md) | A hot key's pages, again and again. Now once for each worker. |
| [Which plans hit a wall at full size?](walls-in-plans.md) | Those with a side that grows with the data, and passes the broadcast limit. |
| [Which plans hold on a thousand workers?](plans-on-a-thousand-workers.md) | Those that price the network, and keep the order of rows. By a model. |
| [Can the test at scale run unattended?](rehearsing-the-scale-benchmark.md) | Yes, but for its faults. |
| [And on 500 machines?](five-hundred-machines.md) | Every answer is right, at 44% of the efficiency of 16. |

## Tables and files

| Question | Outcome |
|---|---|
| [What does the catalog cost a query?](catalog.md) | Two commits that are synced 0.2 s later, in 35 µs together. |
| [When is a change of the catalog safe?](catalog-quorum.md) | Once a quorum of a recorded set of workers has it. After a start, a coordinator asks them before it answers. |
| [How will a table hold a petabyte?](versioned-tables.md) | As an immutable tree of versioned records. Among a million files a lookup takes 9 ms, where it took 3 s. |
| [How is a scan of millions of files cut?](slices-on-demand.md) | By positions, a window at a time, as the scheduler asks. With what a coordinator of 80 TB allows. |
| [How is a stored table written once, and kept?](stored-tables.md) | A write is a query whose result is its files, and a keeper with no memory repairs them. |
| [Where do a file's copies go?](zones.md) | To near neighbours in other zones, on a ring of disk ids. |
| [How are an object store's delays hidden?](far-files.md) | By fetching ahead for the same decoder, keeping short slices' bytes, and handing over footers. |
| [What do other programs' files get wrong, or we about them?](other-writers.md) | Three wrong answers and two unreadable encodings, found by writing the same rows ten ways. |
| [What stands between a damaged file and a worker?](damaged-files.md) | One page reader under every decoder, which verifies checksums and counts. |
| [Who plans an Iceberg table?](iceberg-by-ids.md) | Its library still, which is shown a table whose names and types never changed. |
| [How is a table of 100,000 files planned?](many-files.md) | An unread file gets a nominal count of rows, which the worker scales. |
| [How is the lake written once?](writing-to-the-lake.md) | An Iceberg commit names the snapshot that it follows. An overwrite is one mark in its folder. |
| [How does single sign-on fit the users?](single-sign-on.md) | A token is the password of the name `sso`, and its user is an ordinary one, made at the first login. |
| [How do row policies hide rows?](row-policies.md) | A table under a policy is resolved as a hiding view of itself. |
| [How is a catalog attached, and a file loaded once?](attaching-and-new-files.md) | Its tables become external tables here. A file is noted in the commit of its rows. |
| [How do rows get in and out?](copy-and-deletes.md) | Through a staging folder. The coordinator cuts CSV, and reads Iceberg's deletes once. |
| [How does a write keep its order?](write-order.md) | It sorts its strays into files of their own. |
| [What does a load cost on many workers?](loads-at-scale.md) | It gathers its statistics as it writes, and sorts its strays in two levels. |
| [How are rows changed?](changing-rows.md) | By deletion vectors in the catalog. |
| [Which cluster and which replica is a disk?](identity.md) | Random ids say so. A catalog that goes on from a copy takes a new one, and adopts folders only when asked. |
| [How are rows backed up?](backups.md) | Files are copied as they are, under names that are never used again. A restore is an ordinary write. |
| [How is a mistake undone?](time-travel.md) | Each commit leaves a row that says how. Small files are not kept, since their rows are found by number. |
| [Can a user break time travel and the changes of columns?](second-try-of-undoing.md) | No row was lost. Two leaks came from taking columns for the same by their names. |
| [Can a hurried operator lose data?](an-hour-of-mistakes.md) | Yes: by a restore on full disks, and through clones. The quorum and the replay lost nothing. |
| [What does every read and commit pass?](one-path.md) | One function each. A shortcut supplies only a plan or a file. |
| [How does a client load rows?](loading.md) | With `COPY FROM STDIN`, batches and ingestion. |

## Clients

| Question | Outcome |
|---|---|
| [How is the PostgreSQL protocol served?](client-protocol.md) | `pgwire`'s messages under our own loop, with rows encoded on several threads. |
| [How does a Flight SQL answer outlive its connection?](flight-sql.md) | The client says how many rows it has, to any coordinator. |
| [Which transaction does a prepared statement belong to?](prepared-statements-and-transactions.md) | What changes that is recorded first, unless the client already holds it. |
| [How is `pg_catalog` answered?](pg-catalog.md) | By our own dialect over stock layouts. A `SELECT` of a table that is always empty is dropped. |
| [How are names and rights resolved?](resolver.md) | Once, by ids, denying by default. |
| [One login for three doors?](logins.md) | Our own SCRAM, and tokens that are signed with a key of each user's. |
| [How is a shrinking plan drawn?](query-picture.md) | A relation is named by the set of scans and operators in it. |
| [Whose script does the console's editor show?](console-editor.md) | Only its author's. |
| [What does the history say of a write?](history-of-writes.md) | The rows that it wrote, and whether it was rolled back. |
| [How does the console get into the program?](console-build.md) | By a build script, in a crate of its own. |
| [Can a newcomer work from the manual alone?](a-newcomers-trial.md) | A model finished ten tasks, four of them with no detour. It found two bugs in messages. |
| [Which SQL and tools do analysts bring?](borrowed-sql.md) | What was added, and what was left out. |
| [How are Delta, JSON lines and equality deletes read?](delta-and-json.md) | By our own scan, and why not by their libraries. |

## Measuring

| Question | Outcome |
|---|---|
| [How is a ratio timed on a machine that drifts?](timing.md) | A query's variants run in turns, with a cluster for each lie. |
| [How is a query's time measured?](query-costs.md) | By the wall clock at each change of step, and the processor's at most every 0.5 ms. |
| [How is it known where a stage waits?](where-the-time-goes.md) | By a clock that runs at the free slots over the waiting attempts. |
| [How are walls found before many machines are borrowed?](rehearsal-at-full-size.md) | A real coordinator loads and queries stretched tables on stand-ins. |
| [Do packs and staying with the holders work on separate machines?](packs-and-holders-on-separate-machines.md) | On 240, joins in place keep three quarters of the efficiency of 16. Shuffles take four to five times their limit. |
| [What do all steps of the scale benchmark show on 240 machines?](all-steps-on-240-machines.md) | The five joins keep 92% of the efficiency of 16. Shuffles and the p99 slowdown still miss their aims, and two of 30 joins pass 30 s. |
| [What does the third run on 240 machines show?](last-run-on-240-machines.md) | No wrong answer, and a regret of at most 1.19. The p99 slowdown is 3.5, shuffles take three to four times their limit, and a rounding error caused one needless shuffle. |
| [Are the replaced tests as strict, and is the timed simulator fair?](second-reading-of-identity-and-the-simulator.md) | Not all are. The simulator is fair for joins in place, and optimistic elsewhere. |
| [Are the changed checkers and tests as strict?](second-reading-of-the-checkers.md) | For answers and lost data, yes. Several checks that a case occurs are weaker. |
| [How do we compare with other engines honestly?](peers.md) | Each on its own loaded tables, with half of the new queries held out. [Earlier figures](earlier-benchmarks.md) flattered us. |
| [How fast are we after narrow rows?](speed-after-narrow-rows.md) | 1.0 to 1.8 times the faster peer's time. One query has doubled. |
| [Why was the build slow?](build-time.md) | Tree walks and async entry points were compiled again for each use. |
| [Why did the suite take 40 minutes?](suite-time.md) | Cold builds, idle clusters and half the cores. With a warm cache it should now take 14. |
| [Why did tests fail by chance?](failures-by-chance.md) | Three races of the product, copies of the planner, and scenes that met their case about three times a run. |
| [Why did Ballista go?](without-ballista.md) | It supplied only an abort handle. |
| What did the checks find? | [Runs of the checker, the fuzzers and the simulator](test-runs.md), and of [the independent check](promise-check-runs.md). |
| [What did the correctness fixes cost?](cost-of-the-fixes.md) | Up to 5.7 ms for a small statement, perhaps a tenth of TPC-H's time, and new formats. The later ones double a lookup in some hiding views, and may cost another tenth. |
| [And those since `3936fd77`?](cost-since-3936fd77.md) | A lookup takes 16% more time, and an ordered `string_agg` 27% less. |
| [Does a record of clients under faults keep the promises?](record-of-044f2de5.md) | No row of 68,464 statements was wrong, doubled or lost. Eight of 35 runs broke a lesser promise. |
| [What did the checks of the later fixes find?](checks-since-3936fd77.md) | Over 50 more bugs, several of them made by the fixes. |
| [Do packs, early aggregates and batched windows give wrong answers?](second-try-of-packs-and-pivots.md) | Two were found: extremes of floats beside a NaN, and counts past a `bigint`. |
| [Which work was in history, and not in `18898b89`?](unreleased-work.md) | Features and speed work. [`uniting/`](uniting/) tells how it was brought in. |
| [How were the two lines united?](uniting/README.md) | With the one's structure and the other's rules. The freight joins take 1.03 of their time. |
| [Which fixes never reached a release?](fixes-that-were-lost.md) | About 25, of which most have left only their ids. |
| [Where does the time go on 999 machines?](on-999-machines.md) | Half of a join is its tail, and a shuffle takes seven times the network's limit. |
| [What do shorter loops in scans, joins and shuffles gain?](blocks-and-narrow-codes.md) | About 4% of the processor time. |
| [How fast after joins in place?](speed-after-joins-in-place.md) | From 0.88 to 1.97 of the faster peer's time. |
| [And on queries that were held out?](held-out-queries.md) | Slower than on those that we tuned to. Three others break the fifth promise. |
| [How do warnings and everyday SQL fare on blind sets?](blind-statements.md) | 17 of 20 double counts are caught. 85% of statements run, and none is silently wrong. |
