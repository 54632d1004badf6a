"""Short runs of the checker. They count queries and faults, so a slow machine only takes longer."""

from dataclasses import replace

import pytest

from harness import namespaces, paths
from harness.cluster import Cluster, wait_until
from tests.checker import history, hostile, network, parking, report, surprises
from tests.checker.faults import KINDS
from tests.checker.judge import CHECKS, judge
from tests.checker.run import Plan, run
from tests.checker.takeover import run as takeover
from tests.checker.writes import backups, changes, keys, loads, new_files, outside, past
from tests.checker.writes import run as writes

PARTITIONS = [name for name, kind in KINDS.items() if kind.partition]


@pytest.fixture
def may_partition():
    network.require()


def check(plan: Plan, folder) -> None:
    record = run(replace(plan, checks=CHECKS), folder)
    (folder / "timeline.txt").write_text(report.timeline(record))
    violations = judge(record)
    assert not violations, f"{report.verdict(violations)}\n{report.summary(record)}\nin {folder}"


def test_the_promises_hold_while_nodes_fail(tmp_path):
    kinds = [name for name in KINDS if name not in PARTITIONS]
    check(Plan(80, 20, kinds=kinds, longest_fault_seconds=4), tmp_path)


def test_the_promises_hold_while_nodes_are_cut_off(tmp_path, may_partition):
    check(Plan(50, 10, kinds=PARTITIONS, longest_fault_seconds=8), tmp_path)


def test_writes_are_whole_and_kept_while_nodes_and_disks_fail(tmp_path):
    plan = writes.Plan(200, len(writes.USUAL_KINDS), longest_fault_seconds=6)
    held, text = writes.SCENARIO.check(plan, tmp_path)
    assert held, f"{text}\nin {tmp_path}"


@pytest.mark.parametrize(
    ("module", "statements"),
    [
        (surprises, 40),
        (hostile, 30),
        (parking, 30),
        (keys, 100),
        (changes, 300),
        (past, 300),
        (loads, 500),
        (new_files, 150),
        (outside, 150),
    ],
    ids=[
        "surprises",
        "hostile",
        "parking",
        "keys",
        "changes",
        "past",
        "loads",
        "new_files",
        "outside",
    ],
)
def test_a_sample_of_a_scenario_under_kills_and_pauses(tmp_path, module, statements):
    plan = module.Plan(statements, 6, kinds=["kill", "pause"], longest_fault_seconds=2)
    held, text = module.SCENARIO.check(plan, tmp_path)
    assert held, f"{text}\nin {tmp_path}"


def test_a_backup_under_faults_is_restored_on_other_workers(tmp_path):
    kinds = ["kill", "pause", "kill_and_empty", "kill_coordinator"]
    plan = backups.Plan(100, 6, kinds=kinds, longest_fault_seconds=2)
    held, text = backups.SCENARIO.check(plan, tmp_path)
    assert held, f"{text}\nin {tmp_path}"


@pytest.mark.parametrize("catalog", ["sqlite", "postgres"])
def test_answers_are_unbroken_while_coordinators_fail(tmp_path, catalog):
    plan = takeover.Plan(40, len(takeover.KINDS), longest_fault_seconds=6, catalog=catalog)
    held, text = takeover.SCENARIO.check(plan, tmp_path)
    assert held, f"{text}\nin {tmp_path}"


@pytest.mark.parametrize("way", [1, -1], ids=["outward", "inward"])
def test_a_cut_is_real_and_heals(tmp_path, may_partition, way):
    with namespaces.private(), Cluster(tmp_path, [paths.DATA], workers=2) as cluster:
        network.tell_apart(cluster)
        victim, other = cluster.workers
        wait_until(lambda: len(history.workers(cluster)) == 2, "the workers")
        with network.cut([(victim, cluster.coordinator)[::way]]):
            wait_until(lambda: list(history.workers(cluster)) == [other.name], "one to be missed")
        wait_until(lambda: len(history.workers(cluster)) == 2, "it to be heard again")
