"""Random joins of 2 to 25 tables, written in no order, against their best hand-written form.

The tables, their skew and the joins all follow from `--seed`, so a new seed is a workload that
nobody has tuned to. Each join runs at two sizes, with true statistics and under each lie.

- **Regret** is its time under a lie over its time with true statistics.
- **Over hand** is its slowest time over that of the faster of two hand-written forms.
- **Growth** is by how much more it slows from the small size to the large one than that form does.

Every answer is checked against DuckDB's for the grouped form.
"""
