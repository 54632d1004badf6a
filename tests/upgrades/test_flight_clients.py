"""What a Flight SQL client holds from before an upgrade works, or fails and says what was lost.

The passes, the handles and the rows of `passes` are spelled out as those versions wrote them.
"""

import base64
import contextlib
import json
import sqlite3
import time

import pytest
from pyarrow import flight

from harness.flight import SqlClient, field
from tests.bugs import test_flight_reconnections as reconnections
from tests.bugs.test_outcomes import insert, keys, told

cluster, db = reconnections.cluster, reconnections.db

each_version = pytest.mark.parametrize("version", ["3936fd77", "1de9561b"])
ADBC, GO = "ADBC Flight SQL Driver", "grpc-go/1.75.0"
TOKYO = ("TimeZone", "Asia/Tokyo")
BLOCK = 0x19EE49FD4285F318
ID = b"%016x" % BLOCK
EMPTY = {"began": "2027-01-09T20:51:08Z", "settings": [], "has_read": False, "has_failed": False}


def in_block(remains: dict) -> tuple[str, str]:
    return "open transaction", json.dumps([BLOCK, remains])


def pairs_of(carried: str) -> dict:
    return dict(json.loads(base64.urlsafe_b64decode(carried + "==")))


class Earlier(SqlClient):
    """Has logged in at an earlier version, whose last pass carried `pairs`."""

    def __init__(self, cluster, version: str, *pairs: tuple[str, str], agent: str = ""):
        super().__init__(cluster.addresses["flight"], "ada", "x", agent=agent)
        token, carried = self.options.headers[0][1].decode().split("~")
        self.cluster, self.version, self.session = cluster, version, time.time_ns()
        self.continuity = json.loads(pairs_of(carried)["pass version"])["continuity"]
        header = b"authorization", f"{token}~{self.carried(0, *pairs)}".encode()
        self.client.close()
        super().__init__(cluster.addresses["flight"], agent=agent)
        self.options = flight.FlightCallOptions(headers=[header])

    def carried(self, records: int, *pairs: tuple[str, str]) -> str:
        version = {"session": self.session, "records": records}
        if self.version == "3936fd77":
            version["predecessors"] = 1
        else:
            now = time.time_ns() // 1000
            version |= {"issuer": self.session, "continuity": self.continuity, "issued_at": now}
        every = [*pairs, ("first values", "[]"), ("pass version", json.dumps(version))]
        return base64.urlsafe_b64encode(json.dumps(every).encode()).decode().rstrip("=")

    def record(self, *pairs: tuple[str, str], endings: tuple = ()) -> None:
        """The catalog has a later state than the pass."""
        text = self.carried(1, *pairs)
        if self.version != "3936fd77":
            links = {"parent": self.session, "shown": self.session, "is_shared": False}
            counts = {"records": 1, "dropped": [0, 0], "endings": endings, "is_informed": False}
            text = json.dumps({"entries": [{"state": text, **links}], **counts})
        row = self.session, text, time.time_ns() // 1000
        with contextlib.closing(sqlite3.connect(self.cluster.catalog, timeout=60)) as catalog:
            catalog.execute("INSERT INTO passes VALUES (?, 'ada', ?, 1, ?)", row)
            catalog.commit()


@each_version
@pytest.mark.parametrize("is_recorded", [False, True])
def test_a_setting_is_kept_or_its_loss_is_told(cluster, version, is_recorded):
    client = Earlier(cluster, version, *[TOKYO] * (not is_recorded))
    if is_recorded:
        client.record(TOKYO)
    if version == "3936fd77":
        assert [told(client.run, "SELECT 1") for _ in range(2)] == ["55000", None]
    else:
        assert client.run("SHOW timezone") == ["Asia/Tokyo"]


@each_version
def test_no_half_of_a_drivers_transaction_commits(cluster, db, version):
    driver = Earlier(
        cluster, version, in_block({"Whole": EMPTY | {"is_lenient": True}}), agent=ADBC
    )
    driver.record(in_block({"Lost": {"is_chained": True}}))
    write = field(1, insert(2).encode())
    assert [told(driver.execute, write) for _ in range(2)] == ["25P02"] * 2
    assert (told(driver.end, ID, True), keys(db)) == ("25P02", [1])


@each_version
def test_a_driver_goes_on_after_its_rollback(cluster, db, version):
    driver = Earlier(cluster, version, in_block({"Lost": {"is_chained": True}}), agent=ADBC)
    write = field(1, insert(2).encode())
    assert told(driver.execute, write) == "25P02"
    driver.end(ID, commit=False)
    transaction = driver.begin()
    driver.execute(write)
    driver.end(transaction, commit=True)
    assert keys(db) == [1, 2]


def test_a_recorded_commit_is_not_called_rolled_back(cluster):
    client = Earlier(cluster, "1de9561b")
    client.record(endings=([BLOCK, "Commit"],))
    assert told(client.end, ID, False) == "08007"


@pytest.mark.parametrize("agent", ["", GO])
def test_a_handle_runs_unless_it_names_a_transaction(cluster, db, agent):
    client, write = (
        SqlClient(cluster.addresses["flight"], agent=agent),
        field(1, insert(2).encode()),
    )
    assert told(client.execute, write + field(3, ID)) == "25P02"
    client.execute(write + field(3, b""))
    client.end(ID, commit=False)
    assert keys(db) == [1, 2]
