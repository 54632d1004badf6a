"""The catalog's errors are excused only while the record shows their documented cause."""

import json
from datetime import UTC, datetime

import pytest

from tests.promises.excuses import Failure
from tests.promises.judge import Run

WORKERS = ["w0", "w1", "w2", "w3"]
NO_QUORUM = "53000", "too few catalog replicas are reachable to confirm a change"
IN_DOUBT = "08007", "the change is in the catalog, but on too few of its replicas"
NO_PROOF = "55000", "too few workers have joined to show that the catalog is the latest"
STALE = "55000", "the catalog is older than the workers' files, or is another cluster's"
LOST_JOURNAL = "40001", "the catalog has lost a part of the query's journal"
#: The statement runs from 100 s to 145 s, unless a test says otherwise.
RESTART = {"kind": "kill_coordinator", "nodes": ["c0"], "began": 95, "recovered": 99}


def struck(*nodes, kind="kill", began=90, recovered=150) -> dict:
    return {"kind": kind, "nodes": list(nodes), "began": began, "recovered": recovered}


@pytest.fixture
def excuse(tmp_path):
    def judge(error, faults, replicas=WORKERS, **facts):
        plan = {"doors": {"c0": {}, "c1": {}}, "workers": WORKERS}
        record = {"plan": plan, "faults": faults, "after": {"queries": []}}
        (tmp_path / "run.json").write_text(json.dumps(record))
        (tmp_path / "cluster").mkdir(exist_ok=True)
        lines = [
            f"{datetime.fromtimestamp(at, UTC):%FT%T.%fZ}  INFO storage: "
            f'the catalog has new replicas workers="{", ".join(names)}"\n'
            for at, names in [(1, WORKERS), (50, replicas), (200, WORKERS)]
        ]
        (tmp_path / "cluster" / "cluster.log").write_text("".join(lines))
        it = {"op": "append", "door": "postgres", "coordinator": "c0", "began": 100, "ended": 145}
        it |= {"error": {"state": error[0], "message": error[1]}, **facts}
        return Failure(Run(tmp_path), it).excuse()

    return judge


@pytest.mark.parametrize("error", [NO_QUORUM, IN_DOUBT])
def test_a_change_may_fail_only_after_45_s_without_most_replicas(excuse, error):
    two = [struck("w0"), struck("w1")]
    assert excuse(error, two)
    assert excuse(error, two, replicas=["w0", "w1", "w2"])
    assert not excuse(error, two, replicas=["w1", "w2", "w3"])
    assert not excuse(error, two[:1])
    assert not excuse(error, two, began=125)
    assert not excuse(error, two, op="audit")
    assert not excuse(error, [struck("w0"), struck("w1", recovered=120), struck("w2", began=122)])
    assert not excuse(error, [struck("w0"), struck("w1", kind="slow")])
    assert not excuse(error, [struck(*WORKERS, "c0", "c1", kind="pause_all")])
    assert not excuse(error, [struck("database", kind="crash_database")])
    assert excuse(error, [struck("c0", kind="cut_from_workers")])
    assert not excuse(error, [struck("c1", kind="cut_from_workers")])


def test_a_proof_may_fail_only_when_one_is_due_and_a_quorum_is_away_for_45_s(excuse):
    assert excuse(NO_PROOF, [RESTART, struck("w0", "w1", "w2")])
    assert excuse(NO_PROOF, [RESTART, struck("w0", "w1")], replicas=["w0", "w1", "w2"])
    assert not excuse(NO_PROOF, [RESTART, struck("w0", "w1")])
    assert not excuse(NO_PROOF, [struck("w0", "w1", "w2")])
    assert not excuse(NO_PROOF, [RESTART | {"nodes": ["c1"]}, struck("w0", "w1", "w2")])
    assert not excuse(NO_PROOF, [RESTART, struck("w0", "w1", "w2")], began=140)


@pytest.mark.parametrize("error", [STALE, LOST_JOURNAL])
def test_no_fault_excuses_a_catalog_that_has_lost_commits(excuse, error):
    faults = [struck(*WORKERS, "c0", "c1", kind="kill_all"), struck("c0", kind="pause_coordinator")]
    assert not excuse(error, faults, op="read", door="shell")
    assert not excuse(error, faults)
