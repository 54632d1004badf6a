"""The rules on what a client is told, and on what a drop may take, hold across a move."""

import contextlib
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

from tests.bugs.test_lock_outs import state_of
from tests.bugs.test_recovery import RECOVER, back_up, lose_catalog, started
from tests.bugs.test_storage import run
from tests.gateway.conftest import connect, gateway_to
from tests.gateway.test_every_break import Breaker, column, outcomes, stage
from tests.gateway.test_loading import bound, message, raw

__all__ = ["stage"]


def test_a_drop_takes_no_row_that_a_query_missed_before_the_move(stage):
    def transaction(c):
        c.execute("BEGIN")
        seen = column(c.execute("SELECT n FROM log"))
        stage[0].execute("INSERT INTO log VALUES (1)")
        return seen, state_of(c, "DROP TABLE log") or state_of(c, "COMMIT")

    seen = [it[1:] for it in outcomes(stage, transaction)]
    assert len(seen) > 4 and seen == [(([], "40001"), [1])] * len(seen)


def test_a_portal_that_has_run_does_not_run_again_after_a_move(stage):
    def twice(c):
        execute, flush, sync = message(b"E", bytes(5)), message(b"H"), message(b"S")
        c.execute("BEGIN")
        with raw(c) as ask:
            first = ask(bound(b"SET application_name = once").removesuffix(sync) + flush, b"C")
            return first, ask(execute + sync, b"Z")

    assert {result for _, result, _ in outcomes(stage, twice)} == {(b"12C", b"EZ")}


class Outage(Breaker):
    """After a break, it lets no connection through until it is mended."""

    def __init__(self, target: str):
        self._is_mended, self.has_begun = threading.Event(), threading.Event()
        super().__init__(target)

    def mend(self, target: str) -> None:
        host, port = target.split(":")
        self._target = host, int(port)
        self._is_mended.set()

    def _is_due(self) -> bool:
        if is_due := super()._is_due():
            self.has_begun.set()
        return is_due

    def _replies(self, near: socket.socket) -> None:
        if self.has_begun.is_set():
            self._is_mended.wait()
        super()._replies(near)


def test_a_commit_whose_record_a_recovery_has_lost_is_in_doubt_and_not_repeated(tmp_path):
    with started(tmp_path) as cluster, ThreadPoolExecutor() as pool:
        run(cluster, "CREATE TABLE log (n int)")
        backup, outage = back_up(cluster), Outage(cluster.coordinator.doors["sql"])
        with (
            gateway_to(outage.address, tmp_path) as address,
            contextlib.closing(connect(address)) as client,
        ):
            # The first mark announces the commit, and the second would release its reply.
            outage.moment, outage.due = 0, {3}
            inserting = pool.submit(state_of, client, "INSERT INTO log VALUES (1)")
            assert outage.has_begun.wait(60)
            lose_catalog(cluster, backup)
            run(cluster, RECOVER)
            outage.mend(cluster.coordinator.doors["sql"])
            assert inserting.result() == "08007"
        assert run(cluster, "SELECT n FROM log") == [(1,)]
