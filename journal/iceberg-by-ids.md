# Who plans an Iceberg table?

An outside test got no rows for a filter on a partition field named `sent-month`, and got deleted rows
back after a partition column was widened. Two valid tables were called corrupt. All four were in the
planning that we leave to the `iceberg` crate, and had one cause. The format identifies everything by
id, and the crate goes by name and by exact type.

To learn how large the kind was, we wrote a generator of random histories first. At `0e7f972`,
21 of 30 histories by `pyiceberg` failed, and 9 of 12 by Spark. Seven of those gave wrong rows.

## Options

| Option | Why not, or why |
|---|---|
| Refuse such tables by name | Safe, and refuses most tables with a history. |
| Give the crate no predicate where it may be wrong | It mends the filters, at the price of all pruning, and not the deletes or the false `XX001`. |
| Read manifests and prune ourselves | The crate's evaluators are private, so we would own projections, bounds and the matching of deletes. Not built. |
| **Show the crate a table that never changed** | One schema for all of time, with names made of ids and each type at its widest. Only a manifest's header is rewritten. The crate still plans everything, and now also prunes by widened columns, which we had excluded. |

Fields inside structs are now found by id too, where a renamed one used to be refused. That took less
code than the check that refused it.

## What the generator found afterwards

- A table of version 1 whose partition column was dropped cannot be loaded by the crate at all. We take
  the catalog's answer from the text of the crate's error, which is ugly, and a test holds it in place.
- Two partition fields of one decimal type failed in 5 of 360 histories, since Avro wants each named type
  defined once. Our first rewriting had left that alone.
- A table that was upgraded from version 1 to 3 has snapshots with no sequence number, which the crate
  rejects. Only Spark can write one, so only the long run tests it.

A wrong guess: we expected the crate's transforms to be off before 1970, and drew nearly half of all dates
from there. They never were.

The last runs are in [the log of runs](test-runs.md#other-long-runs).
