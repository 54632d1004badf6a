"""Random expressions, whose values, types and SQLSTATEs are compared with PostgreSQL's.

    python -m tests.fuzz.expressions --expressions 1000000 --processes 8
    python -m tests.fuzz.expressions --family time --zone America/New_York
    python -m tests.fuzz.expressions --only 'round|trunc' --examples 10
    python -m tests.fuzz.expressions --sql "round(2.5::float8)" "1 / 3.0"

values   the types, and the edge values of each
forms    every function, operator, cast and aggregate in PostgreSQL's catalog, and its syntax
engines  asks either engine for many answers at once
rounds   grows expressions over a small table, and compares the answers
excuses  the differences that docs/dialect.md lists
"""
