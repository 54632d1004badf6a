# Choosing a join order that survives being wrong

## The problem

DataFusion has no search for join orders, and we need one twice: for plan version 1, which is the
yardstick for adaptation, and again at each divergence, on the scheduler's thread.

## What was chosen

An exhaustive search over bushy trees and both sides of each join, for up to nine inputs. A larger
graph is first shrunk greedily. Outer, semi, anti and mark joins are inputs *attached* to the inputs that
their condition reads, so they move too. No other search was built; a test plans 60 tables.

Estimates use each key's *domain* before filters, not its distinct count after them. A sealed
intermediate result with 3 million of 15 million order keys still meets `orders` at one in 15 million.

## Wrong guesses

- **The cheapest plan by estimate is the best reference.** With sizes inverted, TPC-DS 85's two
  demographics tables have 12 rows each, and joining them first on marital status and education costs
  nothing. They have 1.9 million, and with adaptation off that plan filled a disk. A join in which
  neither side's column is unique now carries a small fixed cost. It decides only among plans that the
  catalog thinks are all cheap, which is when the catalog is most likely wrong.
- **A runtime filter changes only the scan's estimate.** The join above then applied the same
  selectivity again. A filter now narrows its columns' domains as well, also inside a composite key.
  Before that, TPC-H 9 expected 6,183 rows where 113,686 came, and reordered a good plan into a worse one.
- **Distinct counts can be scaled back once the true row count is known.** In a table shrunk 1,000
  times every foreign key looks unique. A column from a catalog that has been caught lying is taken to
  refer to the smallest key that it is joined to.

## Calendars

A calendar table has two centuries, and the facts that refer to it five years. We take a filter on the
calendar to keep the same share of the facts, so a year of TPC-DS sales is estimated 40 times too small,
and may be written out as a build side before any count says otherwise.

`dc61b94` took a filter's keys to lie within the range that refers to them. Over TPC-DS at scale 1 (medians
of three, in turns, on a busy machine) ten queries needed a fifth to two thirds less CPU, and six needed
30 to 75% more. The total was 43.7 s against 44.2. We did not find out why the six lost, and a change
that only moves the cost about is not worth its assumption, so `81d20be` took it out.
[A later rule](regret.md) goes by the span of the keys that pass.
