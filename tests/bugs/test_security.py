"""Security holes. Each test asserts what should hold, and"""

import base64
import contextlib
import os
import pty
import socket
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from pyarrow import flight

from harness import paths
from harness.cluster import Cluster, wait_until
from harness.flight import query
from harness.postgres import Postgres
from harness.web import ask, log_in

SMALL = {"workers": 2, "slots": 1, "memory": "256MiB", "disk": "200MB"}
#: Everybody earns 1000 times their id. Department 1 has the ids 1, 4 and 7.
SETUP = """
    CREATE TABLE staff AS SELECT i id, 'person ' || i name, i * 1000 salary, i % 3 department,
        ARRAY[i % 3] tags, named_struct('region', i % 3) address FROM generate_series(1, 9) g(i);
    CREATE USER root SUPERUSER PASSWORD 'root'; CREATE USER ada PASSWORD 'ada'
"""
SHOWN = {1, 4, 7}


@contextlib.contextmanager
def started(folder: Path):
    with Cluster(folder, **SMALL) as cluster:
        with cluster.connect() as first:
            first.execute(SETUP)
        yield cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with started(tmp_path_factory.mktemp("security")) as cluster:
        yield cluster


@pytest.fixture
def root(cluster):
    with cluster.connect(user="root", password="root") as connection:
        yield connection


@pytest.fixture
def ada(cluster):
    with cluster.connect(user="ada", password="ada") as connection:
        yield connection


def grant_view(root: psycopg.Connection, name: str, query: str) -> None:
    root.execute(f"CREATE OR REPLACE VIEW {name} AS {query}; GRANT SELECT ON {name} TO ada")


def values(connection: psycopg.Connection, sql: str) -> set:
    return {value for row in connection.execute(sql) for value in row}


def values_unless_refused(connection: psycopg.Connection, sql: str) -> set:
    try:
        return values(connection, sql)
    except (psycopg.ProgrammingError, psycopg.NotSupportedError):
        return set()


def test_x1_order_by_cannot_pull_a_hidden_column_out_of_a_view(root, ada):
    grant_view(root, "names", "SELECT id, name FROM staff")
    sql = """SELECT id, salary AS got
        FROM (SELECT v.id FROM names v |> CROSS JOIN (SELECT 0 AS salary) d) w"""
    assert values_unless_refused(ada, sql + " |> SELECT got") <= {0}
    # Each sort adds the column to one more of the projections that the view is made of.
    for alias, columns, keys in [
        ("staff", "0 AS salary", "staff.salary"),
        ("__view", "0 AS salary", "__view.salary"),
        ("z", "0 AS salary, 0 AS name", "salary, name"),
        ("v", "0 AS salary", "v.salary"),
    ]:
        decoy = f"(SELECT 0 AS u_{alias} FROM (SELECT {columns}) {alias}) {alias}"
        sql += f" |> CROSS JOIN {decoy} |> ORDER BY {keys}"
    assert values_unless_refused(ada, sql + " |> SELECT got") <= {0}


def test_x2_a_reader_cannot_replace_a_views_with_query(root, ada):
    grant_view(
        root,
        "own",
        """WITH allowed AS (SELECT 1 AS department)
        SELECT id FROM staff JOIN allowed USING (department)""",
    )
    assert values(ada, "WITH allowed AS (SELECT 2 AS department) SELECT id FROM own") == SHOWN
    sql = 'WITH "allowed\u20321" AS (SELECT 2 AS department) SELECT id FROM own'
    assert values_unless_refused(ada, sql) <= SHOWN


def test_x3_a_reader_cannot_read_a_views_with_query(root, ada):
    grant_view(
        root,
        "best_paid",
        """WITH r AS (SELECT salary, name,
        row_number() OVER (ORDER BY salary DESC) place FROM staff)
        SELECT name FROM r WHERE place = 1""",
    )
    sql = """SELECT x.a FROM best_paid,
        (SELECT * FROM (SELECT 0 AS a, 'b' AS b, 0::bigint AS c LIMIT 1) AS "{}") x"""
    assert values(ada, sql.format("r")) == {0}
    assert values_unless_refused(ada, sql.format("r\u20321\u20321")) <= {0}


@pytest.mark.parametrize(
    ("view", "sql"),
    [
        pytest.param(
            "SELECT id FROM staff WHERE address.region = 1",
            "SELECT v.id FROM (SELECT 1 AS region) address, LATERAL (SELECT * FROM scoped) v",
            id="field of a struct",
        ),
        pytest.param(
            "SELECT id FROM staff, unnest(tags) u(tag) WHERE tag = 1",
            """SELECT (SELECT (SELECT max(id) FROM scoped) FROM (SELECT ARRAY[1] AS tags) b)
                FROM (SELECT ARRAY[1] AS tags) a""",
            id="lateral reference",
        ),
    ],
)
def test_x4_a_name_in_a_view_never_means_a_column_of_its_reader(root, ada, view, sql):
    grant_view(root, "scoped", view)
    assert values(ada, "SELECT id FROM scoped") == SHOWN
    assert values_unless_refused(ada, sql) <= SHOWN


def test_x4_a_view_whose_filter_column_is_gone_stays_shut(root, ada):
    root.execute("CREATE TABLE deals AS SELECT id, department = 1 AS is_public FROM staff")
    grant_view(root, "public_deals", "SELECT id FROM deals WHERE is_public")
    root.execute("CREATE OR REPLACE TABLE deals AS SELECT id, department = 1 AS shown FROM staff")
    assert values_unless_refused(ada, "SELECT id FROM public_deals") <= SHOWN
    sql = "SELECT v.id FROM (SELECT true AS is_public) o, LATERAL (SELECT * FROM public_deals) v"
    assert values_unless_refused(ada, sql) <= SHOWN


def test_x5_a_view_hides_a_table_with_a_capital_beyond_ascii_in_its_name(root, ada):
    def told(table: str) -> str:
        root.execute(f"CREATE TABLE {table} AS SELECT id, name, salary, department FROM staff")
        grant_view(
            root,
            "paid",
            f"""SELECT id, name, salary FROM {table}
            WHERE department IN (SELECT department FROM {table} WHERE id = 1)""",
        )
        probe = "SELECT id FROM paid WHERE CASE id WHEN 2 THEN (name || ':' || salary)::int END = 1"
        try:
            return str(values(ada, probe))
        except psycopg.DataError as error:
            return str(error)

    assert "person 2:2000" not in told("LOEHNE")
    assert "person 2:2000" not in told("L\u00d6HNE")


def test_x6_explain_never_shows_the_inside_of_a_view(root, ada):
    root.execute("CREATE VIEW ungranted AS SELECT * FROM staff WHERE name <> 'the informer'")
    grant_view(root, "outer_view", "SELECT id FROM ungranted")
    assert "informer" not in str(values(ada, "EXPLAIN SELECT * FROM outer_view"))
    sql = """EXPLAIN WITH RECURSIVE a AS (SELECT * FROM outer_view), outer_view AS (SELECT 1)
        SELECT * FROM a"""
    assert "informer" not in str(values_unless_refused(ada, sql))


def test_x18_a_conflict_names_no_table_behind_a_view(root, ada):
    root.execute("CREATE TABLE informers AS SELECT 1 AS id")
    grant_view(root, "counted", "SELECT count(*) FROM informers")
    ada.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM counted")
    root.execute("INSERT INTO informers VALUES (2)")
    with pytest.raises(psycopg.errors.SerializationFailure) as raised:
        ada.execute("SELECT * FROM counted")
    assert "informers" not in str(raised.value)


def frame(kind: int, flags: int, stream: int, body: bytes = b"") -> bytes:
    return len(body).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + body


def call(number: int, login: str, method: str = "Handshake", ends: bool = True) -> bytes:
    """The headers of a connection's call. Later calls repeat the first one's, in six bytes."""
    headers = {
        ":path": f"/arrow.flight.protocol.FlightService/{method}",
        ":authority": "localhost",
        "content-type": "application/grpc",
        "authorization": "Basic " + base64.b64encode(login.encode()).decode(),
    }
    spelled = "".join(f"@{chr(len(k))}{k}{chr(len(v))}{v}" for k, v in headers.items()).encode()
    block = b"\x83\x86" + (b"\xc1\xc0\xbf\xbe" if number else spelled)
    return frame(1, 4 | ends, 2 * number + 1, block)


def dial_http2(cluster: Cluster) -> socket.socket:
    host, port = cluster.addresses["flight"].split(":")
    connection = socket.create_connection((host, int(port)))
    connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0))
    return connection


@pytest.mark.alone
def test_x7_wrong_passwords_do_not_stall_those_who_have_logged_in(tmp_path):
    with contextlib.ExitStack() as stack:
        cores = os.sched_getaffinity(0)
        stack.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, sorted(cores)[-2:])
        cluster = stack.enter_context(started(tmp_path))
        os.sched_setaffinity(0, cores)
        ada = stack.enter_context(cluster.connect(user="ada", password="ada"))
        coordinator = cluster.coordinator

        def seconds_computed_during_a_statement() -> float:
            before = coordinator.processor_seconds
            ada.execute("SELECT 1")
            return coordinator.processor_seconds - before

        assert seconds_computed_during_a_statement() < 3
        before = coordinator.processor_seconds
        guesses = b"".join(call(number, "nobody:guess") for number in range(128))
        for _ in range(200):
            stack.enter_context(dial_http2(cluster)).sendall(guesses)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: coordinator.processor_seconds > before + 2, "the guesses", 10)
        # Processor time, so that the machine's load does not matter.
        assert max(seconds_computed_during_a_statement() for _ in range(3)) < 3


def test_p23_each_login_has_its_own_time_to_wait_for_the_catalog(tmp_path):
    def seconds_until_refused(delay: float) -> float:
        time.sleep(delay)
        began = time.monotonic()
        with pytest.raises(psycopg.OperationalError, match="unavailable"):
            cluster.connect()
        return time.monotonic() - began

    with Cluster(tmp_path, catalog="postgres", **SMALL) as cluster, ThreadPoolExecutor() as pool:
        cluster.postgres.crash()
        assert min(pool.map(seconds_until_refused, [0, 3])) > 4


def startup(name: str) -> bytes:
    body = struct.pack("!i", 196608) + f"user\0{name}\0database\0pivotwell\0\0".encode()
    return struct.pack("!i", len(body) + 4) + body


def post(cluster: Cluster, path: str, body: bytes, missing: int = 0, cookie: str = "") -> bytes:
    head = f"POST {path} HTTP/1.1\r\nHost: {cluster.addresses['http']}\r\nCookie: {cookie}\r\n"
    head += f"Content-Type: application/json\r\nContent-Length: {len(body) + missing}\r\n\r\n"
    return head.encode() + body


def flood(cluster: Cluster, kind: str) -> tuple[str, list[bytes]]:
    """A door, and what is sent on each of many connections to it."""
    http2 = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0)
    match kind:
        case "flight_guesses":
            return "flight", [http2 + b"".join(call(n, "ada:guess") for n in range(128))] * 500
        case "flight_names":
            return "flight", [http2 + call(0, f"user{n}:guess") for n in range(900)]
        case "flight_unfinished":
            calls = b"".join(call(n, "root:root", "GetFlightInfo", ends=False) for n in range(128))
            return "flight", [http2 + calls] * 40
        case "console_guesses":
            guess = post(cluster, "/api/login", b'{"user": "ada", "password": "guess"}')
            return "http", [guess * 20] * 900
        case "console_unfinished":
            cookie = log_in(cluster.addresses["http"], "root", "root")
            return "http", [post(cluster, "/api/sql", b" " * 60_000, 1_900_000, cookie)] * 750
        case "startups":
            return "sql", [startup(f"user{n}") for n in range(900)]
        case "cancels":
            return "sql", [struct.pack("!4i", 16, 80877102, n << 20, 0) for n in range(900)]


@pytest.mark.parametrize(
    "kind",
    [
        "flight_guesses",
        "flight_names",
        "flight_unfinished",
        "console_guesses",
        "console_unfinished",
        "startups",
        "cancels",
    ],
)
@pytest.mark.alone
def test_x7_no_flood_holds_up_a_session_or_the_health(tmp_path, kind):
    with (
        started(tmp_path) as cluster,
        cluster.connect(user="ada", password="ada") as ada,
        contextlib.ExitStack() as stack,
        ThreadPoolExecutor(1) as pool,
    ):
        door, messages = flood(cluster, kind)

        def send() -> None:
            for message in messages:
                with contextlib.suppress(OSError):
                    caller = socket.create_connection(cluster.addresses[door].split(":"), 5)
                    stack.enter_context(caller).sendall(message)
            time.sleep(3)

        sending, waits = pool.submit(send), []
        while not sending.done():
            began = time.monotonic()
            assert values(ada, "SELECT count(*) FROM generate_series(1, 9)") == {9}
            assert ask(cluster.addresses["http"], "/health").status == 200
            waits.append(time.monotonic() - began)
        sending.result()
        print(f"the longest of {len(waits)} waits was {max(waits):.2f} s")
        assert max(waits) < 5


def test_x8_a_login_under_way_does_not_outlive_a_change_of_password(cluster, root):
    http = cluster.addresses["http"]
    root.execute("CREATE USER carl PASSWORD 'stolen'")
    earlier = log_in(http, "carl", "stolen")
    # After these, a verdict waits for its turn, which is a second away.
    for _ in range(6):
        ask(http, "/api/login", {"user": "carl", "password": "wrong"})
    with ThreadPoolExecutor() as pool:
        login = pool.submit(ask, http, "/api/login", {"user": "carl", "password": "stolen"})
        time.sleep(0.4)
        root.execute("ALTER USER carl PASSWORD 'changed'")
    assert ask(http, "/api/overview", Cookie=earlier).status == 401
    cookie = login.result().headers.get("set-cookie", "").split(";")[0]
    assert ask(http, "/api/overview", Cookie=cookie).status == 401


def test_x9_a_new_user_does_not_see_the_history_of_an_earlier_one_of_that_name(cluster, root):
    root.execute("CREATE USER dora SUPERUSER PASSWORD 'first'")
    with cluster.connect(user="dora", password="first") as first:
        first.execute("CREATE TABLE codes AS SELECT 'top secret' AS code")
    root.execute("DROP USER dora; CREATE USER dora PASSWORD 'second'")
    with cluster.connect(user="dora", password="second") as second:
        assert values(second, "SELECT sql FROM system.queries") == set()


def test_x9_a_new_user_cannot_read_the_answer_of_an_earlier_one_of_that_name(cluster, root):
    def logged_in(password: str):
        client = flight.connect(f"grpc://{cluster.addresses['flight']}")
        token = client.authenticate_basic_token("bob", password)
        return client, flight.FlightCallOptions(headers=[token])

    def field(number: int, content: bytes) -> bytes:
        return bytes([number << 3 | 2, len(content)]) + content

    root.execute("CREATE USER bob PASSWORD 'first'; GRANT SELECT ON staff TO bob")
    kind = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery"
    command = field(1, kind) + field(2, field(1, b"SELECT salary FROM staff"))
    client, options = logged_in("first")
    info = client.get_flight_info(flight.FlightDescriptor.for_command(command), options)
    client.close()
    sessions = "SELECT pid FROM pg_stat_activity WHERE usename = 'bob'"
    wait_until(lambda: not values(root, sessions), "the connection to close")
    root.execute("DROP USER bob; CREATE USER bob PASSWORD 'second'")
    client, options = logged_in("second")
    with pytest.raises(Exception, match="ERROR"):
        client.do_get(info.endpoints[0].ticket, options).read_all()


def test_x9_nothing_of_a_client_from_before_the_first_user_goes_to_a_namesake(tmp_path):
    with Cluster(tmp_path, **SMALL) as cluster, cluster.connect(user="ada") as early:
        early.execute(SETUP)
        ((number,),) = early.execute("SELECT max(query_id) FROM system.queries")
        with cluster.connect(user="ada", password="ada") as ada:
            assert values(ada, "SELECT pid FROM pg_stat_activity") == {ada.info.backend_pid}
            for sql in [
                f"CANCEL QUERY {number}",
                f"SELECT pg_terminate_backend({early.info.backend_pid})",
            ]:
                with pytest.raises(psycopg.ProgrammingError):
                    ada.execute(sql)
            ada.execute("SELECT count(*) FROM generate_series(1, 9)")
            seen = values(ada, "SELECT query_id FROM system.queries")
            assert seen and min(seen) > number
        http = cluster.addresses["http"]
        cookie = log_in(http, "ada", "ada")
        assert ask(http, f"/api/queries/{number}", Cookie=cookie).status == 404
        assert "staff" not in ask(http, "/api/queries", Cookie=cookie).text


def test_x9_dropping_a_user_ends_an_answer_whose_connection_has_closed(cluster, root):
    root.execute("CREATE USER finn PASSWORD 'pw'")
    with flight.connect(f"grpc://{cluster.addresses['flight']}") as client:
        options = flight.FlightCallOptions(headers=[client.authenticate_basic_token("finn", "pw")])
        client.get_flight_info(query("SELECT * FROM generate_series(1, 100000000)"), options)
    root.execute("DROP USER finn")
    ended = "SELECT error FROM system.queries WHERE user_name = 'finn' AND error IS NOT NULL"
    assert "dropped" in wait_until(lambda: values(root, ended), "the query to end").pop()


@pytest.mark.alone
def test_x10_a_users_unfinished_flight_messages_are_bounded(tmp_path):
    with started(tmp_path) as cluster, dial_http2(cluster) as connection:
        connection.settimeout(5)
        replies, room, at_first = connection.makefile("rb"), {0: 65535}, 65535

        def take_a_frame() -> None:
            nonlocal at_first
            head = replies.read(9)
            if len(head) < 9 or head[3] in (1, 3, 7):
                raise ConnectionError("a call was refused")
            body, stream = replies.read(int.from_bytes(head[:3])), int.from_bytes(head[5:])
            if head[3] == 8:
                room[stream] += int.from_bytes(body)
            elif head[3:5] == b"\4\0":
                settings = {body[at + 1]: body[at + 2 : at + 6] for at in range(0, len(body), 6)}
                at_first = int.from_bytes(settings[4]) if 4 in settings else at_first
                connection.sendall(frame(4, 1, 0))

        def send(stream: int, data: bytes) -> None:
            while min(room[0], room[stream]) < len(data):
                take_a_frame()
            room[0], room[stream] = room[0] - len(data), room[stream] - len(data)
            connection.sendall(frame(0, 0, stream, data))

        before = cluster.coordinator.peak_memory_bytes
        take_a_frame()
        # To be refused, or to be kept waiting, is right.
        with contextlib.suppress(OSError):
            for number in range(80):
                room[stream := 2 * number + 1] = at_first
                connection.sendall(call(number, "ada:ada", "GetFlightInfo", ends=False))
                send(stream, b"\0" + (16 << 20).to_bytes(4))
                for _ in range(1023):
                    send(stream, bytes(16 << 10))
        assert (cluster.coordinator.peak_memory_bytes - before) >> 20 < 1100


@pytest.mark.alone
def test_x10_a_users_unfinished_console_requests_are_bounded(tmp_path):
    with started(tmp_path) as cluster, contextlib.ExitStack() as stack:
        with cluster.connect(user="root", password="root") as root:
            root.execute("ALTER USER ada SET pivotwell.max_connections = 5")
        http, before = cluster.addresses["http"], cluster.coordinator.peak_memory_bytes
        head = f"POST /api/sql HTTP/1.1\r\nHost: {http}\r\nCookie: {log_in(http, 'ada', 'ada')}\r\n"
        head += "Content-Type: application/json\r\nContent-Length: 2000001\r\n\r\n"
        with contextlib.suppress(OSError):
            for _ in range(750):
                connection = stack.enter_context(socket.create_connection(http.split(":"), 5))
                connection.sendall(head.encode() + b" " * 2_000_000)
        time.sleep(3)
        assert (cluster.coordinator.peak_memory_bytes - before) >> 20 < 1100


def test_x10_large_calls_give_their_room_back(cluster):
    sql = f"SELECT 7 -- {'.' * (3 << 20)}"
    with flight.connect(f"grpc://{cluster.addresses['flight']}") as client:
        login = flight.FlightCallOptions(headers=[client.authenticate_basic_token("ada", "ada")])
        for _ in range(45):
            ticket = client.get_flight_info(query(sql), login).endpoints[0].ticket
            assert client.do_get(ticket, login).read_all()[0][0].as_py() == 7


@pytest.mark.alone
def test_x11_guessing_other_names_locks_nobody_out(tmp_path):
    with started(tmp_path) as cluster, contextlib.ExitStack() as stack:
        done = threading.Event()

        def logs_in(delay: float = 0) -> bool:
            time.sleep(delay)
            with contextlib.suppress(psycopg.OperationalError):
                cluster.connect(user="ada", password="ada").close()
                return True
            return False

        def guess() -> None:
            for number in range(900):
                stack.enter_context(dial_http2(cluster)).sendall(call(0, f"user{number}:guess"))
                if done.wait(0.025):
                    return

        assert logs_in()
        with ThreadPoolExecutor(12) as pool:
            pool.submit(guess)
            outcomes = list(pool.map(logs_in, [4 + 0.31 * at for at in range(10)]))
            done.set()
        assert all(outcomes)


def test_x12_the_catalogs_password_is_in_no_process_arguments(tmp_path):
    with contextlib.closing(Postgres()) as postgres:
        environment = {"PIVOTWELL_CATALOG": postgres.url.replace("@", ":hunter2@")}
        with Cluster(tmp_path, environment=environment, catalog="sqlite", **SMALL) as cluster:
            arguments = Path(f"/proc/{cluster.coordinator.pid}/cmdline").read_text()
            assert "hunter2" not in arguments
            assert (tmp_path / "catalog.url").stat().st_mode & 0o077 == 0
            cluster.restart(cluster.coordinator)
            wait_until(cluster.active_workers, "the coordinator's command to bring it back")


@pytest.mark.parametrize("deed", ["read the key", "overwrite stored files"])
def test_x13_by_default_sql_does_not_reach_the_clusters_own_files(tmp_path, monkeypatch, deed):
    monkeypatch.chdir(tmp_path)
    with started(tmp_path / "pivotwell-data") as cluster:
        root = cluster.connect(user="root", password="root")
        if deed == "read the key":
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                root.execute("""CREATE EXTERNAL TABLE k (line text) STORED AS CSV
                    LOCATION 'pivotwell-data/certificates/tls.key'; SELECT * FROM k""")
        else:
            for file in list(cluster.folder.rglob("*.parquet")):
                with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
                    root.execute(f"COPY (SELECT 1) TO '{file}'")
            assert values(root, "SELECT sum(id) FROM staff") == {45}


@pytest.mark.parametrize("sql", ["COMMIT", "SELECT salary FROM staff"])
def test_x17_a_demoted_administrator_keeps_no_right_in_an_open_transaction(cluster, root, sql):
    root.execute("DROP USER IF EXISTS mallory; CREATE USER mallory SUPERUSER PASSWORD 'mallory'")
    with contextlib.closing(cluster.connect(user="mallory", password="mallory")) as mallory:
        mallory.execute("BEGIN; ALTER USER mallory SUPERUSER")
        root.execute("ALTER USER mallory NOSUPERUSER")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            mallory.execute(sql)
        mallory.execute("ROLLBACK")


def test_x14_a_demoted_administrator_cannot_describe_tables(cluster, root):
    root.execute("CREATE USER eve SUPERUSER PASSWORD 'eve'")
    with cluster.connect(user="eve", password="eve") as eve:
        root.execute("ALTER USER eve NOSUPERUSER; CREATE TABLE later (takeover_price int)")
        eve.pgconn.prepare(b"look", b"SELECT * FROM later")
        described = eve.pgconn.describe_prepared(b"look")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            eve.execute("SELECT * FROM later")
        assert described.nfields == 0


def test_x15_a_value_in_an_error_cannot_command_the_terminal(cluster, root):
    root.execute("CREATE TABLE notes AS SELECT chr(27) || ']52;c;aGk=' || chr(7) AS note")
    screen, terminal = pty.openpty()
    command = [paths.PROGRAM, "sql", "--cluster", cluster.folder, "--user", "root"]
    command += ["-c", "SELECT note::int FROM notes"]
    environment = os.environ | {"PIVOTWELL_PASSWORD": "root"}
    subprocess.run(command, stdout=terminal, stderr=terminal, env=environment, timeout=60)
    shown = os.read(screen, 1 << 16)
    assert b"22P02" in shown and b"\x1b]52" not in shown


@pytest.mark.parametrize("form", ["table", "csv", "json"])
def test_x15_no_value_or_name_in_an_answer_commands_the_terminal(cluster, form):
    command = [paths.PROGRAM, "sql", "--cluster", cluster.folder, "--user", "root"]
    command += ["--format", form, "-c", """SELECT chr(27) || ']52' || chr(155) AS "\x1b]0\x9b" """]
    environment = os.environ | {"PIVOTWELL_PASSWORD": "root"}
    screen, terminal = pty.openpty()
    subprocess.run(command, stdout=terminal, env=environment, timeout=60, check=True)
    shown = os.read(screen, 1 << 16).decode()
    assert "]52" in shown and "\x1b]" not in shown and "\x9b" not in shown
    piped = subprocess.run(command, capture_output=True, env=environment, timeout=60, text=True)
    assert form != "csv" or "\x1b]52\x9b" in piped.stdout


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT max(x) FROM staff, unnest(ARRAY[id, salary]) u(x)",
        "SELECT max((SELECT ARRAY[salary])[1]) FROM staff",
        "WITH w AS (SELECT 9000 AS a) SELECT (ARRAY[(SELECT a FROM w)])[1]",
    ],
    ids=["lateral", "outer column", "with query"],
)
def test_x16_a_written_array_sees_the_names_around_it(root, sql):
    assert values(root, "SELECT max(x) FROM staff, unnest(make_array(id, salary)) u(x)") == {9000}
    assert values(root, sql) == {9000}
