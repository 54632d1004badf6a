"""`pivotwell sql` at a terminal, and over a connection that breaks."""

import contextlib
import json
import re
import socket
import subprocess
import threading
from collections.abc import Iterator

import pytest

from harness import datasets, paths
from harness.cluster import wait_until
from harness.statistics import only
from harness.terminal import Terminal
from tests.conftest import TABLES

SILENT = "SELECT sum(value % 7) FROM generate_series(1, 1000000000000)"
UP = "\x1b[A"


def at_terminal(database, home, **size) -> Terminal:
    return Terminal([paths.PROGRAM, "sql", "--cluster", database.cluster.folder], home, **size)


@pytest.fixture
def terminal(small, tmp_path) -> Iterator[Terminal]:
    with at_terminal(small, tmp_path, columns=72) as terminal:
        terminal.wait_for_prompt()
        yield terminal


def test_an_entry_of_several_lines_is_remembered_whole(small, terminal, tmp_path):
    terminal.enter("SELECT 6 *\n7 AS answer;")
    terminal.wait("│     42 │")
    terminal.wait_for_prompt()
    terminal.type("\x04")
    assert terminal.process.wait(timeout=30) == 0
    with at_terminal(small, tmp_path) as later:
        later.wait_for_prompt()
        later.type(UP + "\r")
        later.wait("│     42 │")


def test_tab_completes_keywords_tables_columns_and_settings(terminal):
    for keys, completed in [
        ("SELE\t", "SELECT"),
        (" 1 FROM ty\t", "FROM types"),
        (" t WHERE t.mom\t", "t.moment"),
        (" < date_tru\t", "date_trunc"),
        ("\x15SET pivotwell.join_o\t", "SET pivotwell.join_order"),
    ]:
        terminal.type(keys)
        terminal.wait(lambda lines, completed=completed: lines[-1].endswith(completed))


def test_tables_fit_the_terminal(terminal):
    terminal.enter("SELECT id, repeat('word ', 30) AS s FROM a WHERE id = 1;")
    terminal.wait("(1 row)")
    drawn = [line for line in terminal.lines if line.startswith("│")]
    assert all(line.endswith("│") for line in drawn) and "".join(drawn).count("word") == 30
    terminal.clear()
    terminal.enter("SELECT * FROM types WHERE id = 2;")
    terminal.wait("(1 row)")
    assert re.search(r"│ big +┆ 9007199254740993 +│", terminal.text)


def test_an_error_points_at_its_place(terminal):
    terminal.enter("SELECT id,\n  s, oops FROM a;")
    terminal.wait("^")
    at = terminal.lines.index("LINE 2:   s, oops FROM a;")
    assert terminal.lines[at + 1].index("^") == terminal.lines[at].index("oops")


@pytest.mark.parametrize("sql", [SILENT, f"EXPLAIN ANALYZE {SILENT}"])
def test_long_work_has_a_bar_until_ctrl_c_cancels_it(small, terminal, sql):
    terminal.enter(f"{sql};")
    terminal.wait(lambda lines: re.search(r"─.* of [\d,]+ slices", lines[-1]))
    terminal.type("\x03")
    terminal.wait("ERROR 57014")
    last = f"SELECT state FROM system.queries WHERE sql = '{sql}' ORDER BY query_id DESC LIMIT 1"
    assert small.client.records(last)[0].state == "cancelled"
    terminal.enter("SELECT 'still here' AS shell;")
    terminal.wait("│ still here │")


def test_each_pivot_is_one_line_while_the_query_still_runs(load, tmp_path):
    database = load(datasets.from_script(TABLES / "pivots.sql"), only(medium=1e-4))
    with at_terminal(database, tmp_path, columns=250) as terminal:
        terminal.enter("SET pivotwell.file_statistics = off; SET pivotwell.broadcast_limit = 2000;")
        terminal.wait("Time:")
        terminal.enter("SELECT sum(l.id * m.id % 7) FROM large l JOIN medium m ON l.v = m.v;")
        terminal.wait("broadcast_to_shuffle: ")
        terminal.type("\x03")
        terminal.wait("ERROR 57014")
    logged = database.client.records(
        "SELECT * FROM system.adaptations WHERE kind <> 'spill' AND query_id = "
        "(SELECT max(query_id) FROM system.queries) ORDER BY plan_version, occurred_at"
    )
    expected = [f"pivot to plan {it.plan_version}, {it.kind}: {it.reason}" for it in logged]
    assert sorted(line for line in terminal.lines if line.startswith("pivot to")) == sorted(
        expected
    )


def test_values_are_spelled_as_psql_spells_them(small):
    sql = "SELECT *, moment - day AS span FROM types WHERE id <> 4 AND id <> 2 ORDER BY id"
    ours = [paths.PROGRAM, "sql", "--cluster", small.cluster.folder, "--format", "csv", "-c", sql]
    theirs = ["psql", small.cluster.url, "--csv", "-c", sql]
    assert subprocess.check_output(ours) == subprocess.check_output(theirs)


def test_cli39_json_has_a_key_for_each_column(small):
    sql = "SELECT 1 AS id, 2 AS id, 3 AS id_2, 4 AS id"
    shell = [paths.PROGRAM, "sql", "--cluster", small.cluster.folder, "--format", "json", "-c", sql]
    assert json.loads(subprocess.check_output(shell)) == [
        {"id": 1, "id_3": 2, "id_2": 3, "id_4": 4}
    ]


def test_cli38_a_script_may_begin_with_a_byte_order_mark(small, tmp_path):
    script = tmp_path / "report.sql"
    script.write_text("SELECT 1 AS a;\r\nSELECT 2 AS b;\r\n", encoding="utf-8-sig")
    shell = [paths.PROGRAM, "sql", "--cluster", small.cluster.folder, "--format", "csv"]
    assert subprocess.check_output([*shell, "-f", script]) == b"a\n1\nb\n2\n"
    assert subprocess.check_output(shell, input=script.read_bytes()) == b"a\n1\nb\n2\n"


@contextlib.contextmanager
def cutting_proxy(address: str, after_bytes: int, silently: bool) -> Iterator[tuple[str, list]]:
    """Passes on only so much of the server's side of each connection. Lists those that it cut."""
    host, port = address.split(":")
    cuts = []

    def copy(source: socket.socket, sink: socket.socket, room: int) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(min(room, 1 << 16)):
                sink.sendall(data)
                room -= len(data)
        if room == 0:
            cuts.append((source, sink))
        if room or not silently:
            for end in (source, sink):
                with contextlib.suppress(OSError):
                    end.shutdown(socket.SHUT_RDWR)

    def accept() -> None:
        with contextlib.suppress(OSError):
            while client := listener.accept()[0]:
                server = socket.create_connection((host, int(port)))
                for ends in ((client, server, 1 << 60), (server, client, after_bytes)):
                    threading.Thread(target=copy, args=ends, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}", cuts
        listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize(("silently", "after_bytes"), [(False, 1_000_003), (True, 6_000_001)])
def test_an_answer_is_unbroken_though_its_connection_is_not(small, silently, after_bytes):
    rows = 2_000_000
    script = "SET application_name = 'cut'; SELECT * FROM generate_series(1::int8, {}); SHOW ALL"
    with cutting_proxy(small.cluster.addresses["sql"], after_bytes, silently) as (proxy, cuts):
        command = [paths.PROGRAM, "sql", "--server", f"{proxy},{proxy}", "--format", "csv"]
        lines = subprocess.check_output([*command, "-c", script.format(rows)], text=True).split()
    assert len(cuts) >= 2
    assert lines[0] == "value" and lines[rows + 1] == "name,setting"
    assert sorted(map(int, lines[1 : rows + 1])) == list(range(1, rows + 1))
    assert "application_name,cut" in lines[rows:]


def test_silent_coordinators_are_tried_again(own_cluster):
    servers = ",".join(own_cluster.addresses[port] for port in ("sql", "flight"))
    own_cluster.coordinator.pause()
    with subprocess.Popen([paths.PROGRAM, "sql", "--server", servers, "-c", "SELECT 1"]) as shell:
        with pytest.raises(subprocess.TimeoutExpired):
            shell.wait(timeout=9)
        own_cluster.coordinator.resume()
        assert shell.wait(timeout=30) == 0


def test_a_write_is_never_sent_twice(own_cluster):
    sql = f"CREATE TABLE once AS {SILENT}"
    command = [paths.PROGRAM, "sql", "--cluster", own_cluster.folder, "-c", sql]
    sent = f"SELECT count(*) FROM system.queries WHERE sql = '{sql}'"
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as shell:
        with own_cluster.connect() as watcher:
            wait_until(lambda: watcher.execute(sent).fetchone()[0], "the write to begin")
        own_cluster.restart(own_cluster.coordinator)
        assert "may have taken effect" in shell.communicate(timeout=30)[1]
    assert shell.returncode == 1


def test_the_query_of_a_killed_shell_is_cancelled(small):
    sql = f"{SILENT} AS forsaken"
    state = f"SELECT 1 FROM system.queries WHERE sql = '{sql}' AND state = "
    command = [
        paths.PROGRAM,
        "sql",
        "--cluster",
        small.cluster.folder,
        "--format",
        "csv",
        "-c",
        sql,
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as shell:
        assert shell.stdout.readline()
        shell.kill()
    wait_until(lambda: small.client.records(state + "'cancelled'"), "the query to be cancelled", 30)
