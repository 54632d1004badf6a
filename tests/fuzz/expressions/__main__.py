import argparse
import re
import sys
import tempfile
from pathlib import Path

from tests.fuzz import expressions
from tests.fuzz.expressions import run
from tests.fuzz.expressions.forms import FAMILIES
from tests.fuzz.expressions.rounds import ALLOWED, VERDICTS, verdict


def main() -> bool:
    parser = argparse.ArgumentParser(
        description=expressions.__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--expressions", type=int, default=20_000, help="of constants; as many again on columns")
    add("--seed", type=int, default=1)
    add("--processes", type=int, default=3)
    add("--family", nargs="+", choices=FAMILIES, default=list(FAMILIES))
    add("--only", default="", help="a regular expression for forms, such as 'round.<numeric>'")
    add("--zone", default="UTC", help="the time zone of both sessions")
    add("--show", nargs="+", choices=VERDICTS, default=[v for v in VERDICTS if v not in ALLOWED])
    add("--examples", type=int, default=3, help="for each root and verdict")
    add("--earlier", type=Path, help="a program that must not answer more")
    add("--forms", action="store_true", help="only list the forms that we share and refuse")
    add("--sql", nargs="+", help="only compare these select lists, which may go on with FROM")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="pivotwell-expressions-") as scratch,
        run.servers(Path(scratch), options.zone, options.earlier) as both,
    ):
        if options.sql:
            return compare(both, [f"SELECT {sql}" for sql in options.sql])
        shared, refused = run.shared_forms(
            both, lambda form: form.family in options.family and re.search(options.only, form.sql)
        )
        print(f"{len(shared):,} forms are shared, and we refuse {len(refused):,}", flush=True)
        if options.forms:
            print(*(f"shared   {form.sql}" for form in shared), sep="\n")
            print(*(f"refused  {form.sql}" for form in refused), sep="\n")
            return True
        tally = run.fuzz(both, shared, options.seed, options.expressions, options.processes)
    print(tally.report(options.show, options.examples))
    return not tally.differences


def compare(both: run.Servers, queries: list[str]) -> bool:
    verdicts = []
    with both.connect() as (ours, referee):
        for sql, expected in zip(queries, referee.answers(queries), strict=True):
            answer = ours.columns(sql)[0]
            verdicts.append(verdict(answer, expected))
            print(f"{verdicts[-1]}: {sql}\n    ours        {answer}\n    PostgreSQL  {expected}")
    return all(found in ("same", *ALLOWED) for found in verdicts)


if __name__ == "__main__":
    sys.exit(not main())
