"""All thirty freight joins, for their regret.

Most have no totals, and a plan that does not adapt would take for ever. So a join's answer with
false statistics is checked against its answer with true ones, which another plan has given.
"""

import functools

from benchmarks.scale import steps, totals
from benchmarks.scale.trial import Trial, in_any_order
from harness import paths
from harness.answers import Expected
from harness.statistics import LIES

NAMES = tuple(sorted(it.stem for it in (paths.ROOT / "benchmarks" / "freight").glob("*.sql")))
_LIMIT_SECONDS = 30
#: It returns billions of rows, so they are added up on the workers.
_EXTRACT = "23_large_extract"
_SUMS_OF_THE_EXTRACT = """
    SELECT count(*), max(tracking_number), max(name), max(booked_on), sum(price), count(invoice_id),
    sum(amount) FROM ({}) AS extracted
"""


def _run(trial: Trial, name: str, variant: str, expected: Expected | None) -> Expected | None:
    sql = steps.freight(name)
    if name == _EXTRACT:
        sql = _SUMS_OF_THE_EXTRACT.format(sql.strip().rstrip(";"))
    result = trial.run(f"all {name}", variant, sql, expected, _LIMIT_SECONDS, **steps.BLIND)
    return in_any_order(result.rows) if result else None


def all_joins(trial: Trial) -> None:
    trial.tell_the_truth()
    for name in (it for it in NAMES if it not in trial.options.leave_out):
        run = functools.partial(_run, trial, name, "true", totals.answer(trial, name))
        trial.kept(f"all {name}", run)


def misled_all_joins(trial: Trial) -> None:
    """Leaves out the joins that `all_joins` has not answered, since nothing could check them."""
    true = trial.true_sizes()
    trial.lie(LIES[trial.options.lie]({it: true[it] for it in (*steps.TABLES, "documents")}))
    for name in NAMES:
        if (expected := trial.kept(f"all {name}", lambda: None)) is not None:
            _run(trial, name, trial.options.lie, expected)
