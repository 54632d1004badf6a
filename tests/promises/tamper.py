"""Shows that the judge can fail: each forgery, put into a true record, must add a finding."""

from pathlib import Path

import numpy as np

from tests.promises import judge


def _answer(run: judge.Run, ordered: bool = False) -> tuple[dict, int]:
    """A completed read, and the hash of one of its rows."""
    for it in run.confirmed("read"):
        query = run.plan["queries"][it["query"]]
        if not query["limited"] and query["count"] > 1 and it["ordered"] >= ordered:
            return it["rows"], int(np.load(run.folder / "answers" / f"{it['query']}.npy")[0])
    raise LookupError


def _last_audit(run: judge.Run) -> list:
    return run.confirmed("audit")[-1]["seen"]


def doubled_row(run: judge.Run, times: int = 1) -> str:
    rows, row = _answer(run)
    rows |= {"count": rows["count"] + times, "bag": (rows["bag"] + times * row) % 2**64}
    return "exact_answers"


def dropped_row(run: judge.Run) -> str:
    return doubled_row(run, -1)


def changed_row(run: judge.Run) -> str:
    _answer(run)[0]["bag"] ^= 1
    return "exact_answers"


def rows_out_of_order(run: judge.Run) -> str:
    _answer(run, ordered=True)[0]["order"] ^= 1
    return "exact_answers"


def lost_write(run: judge.Run) -> str:
    confirmed, seen = {it["id"] for it in run.confirmed("append")}, _last_audit(run)
    seen.remove([row for row in seen if row[1] in confirmed][0])
    return "nothing_lost"


def doubled_write(run: judge.Run) -> str:
    _last_audit(run)[0][2] *= 2
    return "whole_writes"


def half_a_transaction(run: judge.Run) -> str:
    seen = _last_audit(run)
    seen.remove([row for row in seen if row[0] == "credits"][0])
    return "whole_transactions"


def rolled_back_but_there(run: judge.Run) -> str:
    undone = [it for it in run.confirmed("transaction") if not it["commits"]][0]
    _last_audit(run).extend([table, undone["id"], *undone["sums"]] for table in undone["tables"])
    return "whole_writes"


def emptied_backup(run: judge.Run) -> str:
    run.confirmed("restored")[0]["seen"] = []
    return "restored_backup"


def stale_table(run: judge.Run) -> str:
    looks = [it for it in run.confirmed("look") if it["seen"]]
    last = [it for it in looks if it["table"] == looks[0]["table"]][-1]
    if last["seen"] == looks[0]["seen"]:
        raise LookupError
    last["seen"] = looks[0]["seen"]
    return "latest_tables"


def unlogged_pivot(run: judge.Run) -> str:
    log = run.after["adaptations"]
    log.remove([it for it in log if it["kind"] != "spill"][0])
    return "whole_log"


def false_count(run: judge.Run) -> str:
    for pivot in run.after["adaptations"]:
        pivot["observed_rows"] *= 2
    return "true_counts"


def needless_error(run: judge.Run) -> str:
    run.confirmed("append")[0]["error"] = {"state": "58030", "message": "no copy of x.parquet"}
    return "no_needless_failure"


def revoked_but_allowed(run: judge.Run) -> str:
    run.confirmed("try")[0]["allowed"] ^= True
    return "rights"


def budget_passed(run: judge.Run) -> str:
    run.peaks["worker-0"] = run.budget + 1
    return "memory_budget"


FORGERIES = [doubled_row, dropped_row, changed_row, rows_out_of_order, lost_write, doubled_write]
FORGERIES += [
    half_a_transaction,
    rolled_back_but_there,
    emptied_backup,
    stale_table,
    unlogged_pivot,
    false_count,
    needless_error,
    revoked_but_allowed,
    budget_passed,
]


def all_are_caught(folder: Path) -> bool:
    honest, missed = judge.verdicts(judge.Run(folder)), 0
    for forge in FORGERIES:
        run = judge.Run(folder)
        try:
            check = forge(run)
        except LookupError:
            print(f"{forge.__name__}: this record has nothing to forge it in")
            continue
        caught = set(getattr(judge, check)(run)) - {None, *honest[check]}
        print(f"{forge.__name__}: {'caught by ' + check if caught else 'MISSED'}")
        missed += not caught
    return not missed
