# A stored join index

**Decision.** It is not in the engine. A prototype shows that it takes two thirds to seven eighths off the processor time of a join on a text. But it is a second copy of the truth,
which every write to either table would have to keep, and that part is not built or tested. `a2f31ad4` has the prototype, which is reverted.

## The prototype

It is made by hand in SQL, on the stored tables of `warehouse` at scale 3. The parent's rows are numbered in the order of their time, or of their id. Each child row gets its parent's number, and the child stays in the
order of its own time. A query then joins on the number, which gives it a direct table, and a join in place where the two orders agree. Rows that the index does not cover take the join on the key, in a `UNION ALL`.
The answers on the number equalled those on the key. Those of the unions were not compared.

Milliseconds, and processor milliseconds, of release build `5fe21e6b` on four workers of three slots. They had twelve cores of a machine whose others were busy. Builds ran once, and the rest are medians of three.

| ms; processor ms | payments.checkout_id | tracking_events.tracking_no | visits.customer_id | order_lines.sku |
|---|---|---|---|---|
| Join on the key | 163; 1429 | 302; 2900 | 173; 1461 | 99; 730 |
| Number the parent | 1528; 14834 | 680; 5843 | 401; 3254 | 289; 367 |
| Build the child's column | 290; 2484 | 677; 6463 | 457; 4101 | 400; 3222 |
| Join on the number | 41; 191 | 69; 533 | 73; 440 | 46; 244 |
| The same, 1% not covered | 71; 379 | 112; 837 | 83; 581 | 67; 419 |
| The same, 10% not covered | 103; 676 | 183; 1527 | 120; 941 | 88; 594 |
| Insert 1 children, plain | 28; 50 | 27; 61 | 28; 60 | 29; 57 |
| Insert 1 children, kept | 140; 116 | 43; 102 | 54; 105 | 43; 76 |
| Insert 100,000 children, plain | 287; 241 | 69; 147 | 97; 285 | 84; 186 |
| Insert 100,000 children, kept | 183; 464 | 118; 343 | 168; 508 | 122; 278 |
| Find the children of 100 changed parents | 19; 35 | 24; 43 | 34; 148 | 26; 104 |
| Find the orphans of 100 new parents | 26; 67 | 58; 305 | 47; 270 | 26; 88 |

## What it shows

- **The gain is large:** 3 to 7.5 times less processor time, also for the two dimensions, whose keys are in no order. Much of it is only that an integer replaces a text.
- **Building the child's column costs 1.7 to 4.4 joins.** Numbering the parent here sorts and rewrites it. A real index would use its rows' positions, which cost nothing, but change at every compaction.
- **It decays quickly.** With 1% of the child not covered, a join costs 1.3 to 2 times as much, and with 10%, 2 to 3.5 times. Any such row makes the query scan the parent's keys.
- **Keeping it at once makes an insert a join,** at 1.3 to 2.3 times the processor time. A change to the parent must find its children, and a new parent its orphans.
  Only those searches were timed, and not the updates or deletes themselves.

## Why it is not on

It pays for tables that are joined many times between writes. It is not safe yet: a stale number gives a wrong answer, so each index must name the versions of both tables' files that it covers, and
compaction, `UPDATE`, time travel, backups and recovery must all respect that. Nothing chooses the keys to index, and the planner would need the union. The safest form is probably a file beside each
child file, built in the background and valid for one set of parent files, so that no write ever waits for it.
