# A rehearsal at full size, on one machine

## The problem

On 999 machines, one query froze the coordinator for 88 s, and one scattered slice turned a join in place into a shuffle. That cost 390 core-hours to learn, and both show on one machine
in a minute. Our stand-ins knew two made-up tables, and took every join to find one partner, so no real query could run on them.

## What pretends

| Option | Trouble |
|---|---|
| Only real workers, on thin tables | Files, outputs and plans follow the data's size. It is kept as one part, since only it has the real exchange and checked answers. |
| Real operators on thin rows, with each count multiplied | By arithmetic, a stage of 30,000 slices takes a core-minute, and all suites ten core-hours. Not built. |
| One real run of each stage, shared out among its tasks | A pivot makes two stages cover the same thin rows, and every change of the exchange would break it. Not built. |
| A catalog that is filled from outside | It must copy the rules for stripes and holders, which were changing. This was the old way. |
| **The coordinator runs the load, and stand-ins make up its files. Filters run on thin rows, and the rest is arithmetic.** | Columns are independent, a join finds at most 16 matches, and no row is out of order. |

Two thin copies of each suite tell which tables, distinct counts and ranges grow with the scale, and with which power. For freight on 1,000 slots that gives scale 36,036 and 107,577 files.
The real run had 35,964 and 143,626, with its strays. The plans of the five joins are in place or broadcast, and `20_star` shuffles by customer, as they were there.
TPC-DS needed a rule of its own, since below scale 1 its dimensions shrink like its facts.

## What it found

Only freight was run, with the coordinator's crates at `opt-level` 2, on a machine with one to six times as much work as cores. So trust only counts and processor time. Each figure is one run on 1,000 workers of one slot.

| Wall | Where the time went |
|---|---|
| 19 of the 30 joins had a step of over 20 ms, and the shuffles up to 300 | Listing each output by its holder, for relays and for stored sides: 126 to 240 ms. Building a manifest of 30,000 outputs: 50 ms. |
| With packs, a shuffle had up to 68 such steps | 44% of the thread was in `choose_home`, which visited every waiting home for each placement. |
| `18_empty_side` wrote 401 times as much for each slot as on 16 workers | Its small side passes the broadcast limit, and no filter takes its place. |
| Each task of a load was sent all 1,000 disks | It now gets the 64 after its home, its own, and one of each zone. The gain was not measured. |

`25_computed_key` and `28_top_of_each_group` passed a limit of 20 s with the coordinator mostly idle. That may be the stand-ins' arithmetic for hot keys, and was not traced.

## Under many queries

Before any change, with about as much other work as cores:

| On 1,000 workers | Measured | Aim |
|---|---|---|
| The peak hour's mix, with workers that take no time | 9.7 a second | 30 |
| With 200 long queries: the coordinator's memory | 1.03 GiB | 4 |
| Its longest step; the slowest of ten cancels | Under 20 ms; 0.04 s | 20 ms; 0.2 s |
| The scheduling thread | **90% full** | 50% |

The profile was flat: an attempt costs about 35 µs, of which no part had over 17%. But the mix made about 3,500 attempts a query. The sizing of slices lets *each* query start 16,000 a second,
so that its stage ends evenly, and a scan's windows never spanned two laps of the ring, so it had at least one slice for each stripe.

| Option | |
|---|---|
| Leases: a worker reports many slices as one | They keep short slices to share out, but change the ledger, recovery and pivots. Not built. |
| A scheduling thread for each group of queries | All would share the workers' loads and the order of queries. Not built. |
| **Longer slices among many queries** | Other queries use the slots that an ending stage leaves free, so its short slices gain nothing. |

Beyond four running queries, a slice takes at least `sqrt(work × (queries / 4 - 1) / 16,000)` seconds, but no more than keeps the whole cluster at 4,000 attempts a second. A window may take several runs.
In a unit test of 8,000 files on 100 disks, that makes under 500 slices among 200 queries, against over 2,000 alone.

**Whether that reaches 30 queries a second is not known.** The machine then had four to six times as much work as cores, and gave the coordinator under half of one. In that state the mix timed out, and
so did single joins that had taken a second. The placement and the exchange had changed too, so a fault of theirs is not ruled out. The same load kept 240 workers of 32 slots from finishing their load.
One lookup beside 200 long queries on 16 workers took 92 s, which two more runs did not repeat. [A later entry](a-scheduling-thread-with-room.md) has the causes, and valid figures.

## A cancel

Totals are published at each tick, and at each step that releases rows or saves. A cancel and a timeout read only that copy. Publishing after every step was rejected by arithmetic: 200 queries at
10,000 steps a second would take a tenth of the thread. Other questions take the scheduler's lock, but give up once a step has lasted 20 ms, and use the last answer.
