"""The same users, passwords and grants at every door."""

import concurrent.futures
import contextlib
import fcntl
import random
import re
import resource
import socket
import struct
import subprocess
import time
import uuid

import adbc_driver_flightsql.dbapi as adbc
import duckdb
import psycopg
import pytest
from pyarrow import flight

from harness import flight as wire
from harness import paths
from harness.cluster import Cluster, wait_until
from harness.terminal import Terminal

ADMIN = ("admin", "the keeper's pässword")
AUTHENTICATED = b"R" + struct.pack(">II", 8, 0)
ENDLESS = "SELECT value FROM generate_series(1, 1000000000000)"


def pivotwell(*arguments, **environment) -> subprocess.CompletedProcess:
    command = [paths.PROGRAM, *arguments]
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=50)


def outer_address() -> str | None:
    """One of this machine's own that is not loopback. Packets to it never leave the machine."""
    with socket.socket() as probe:
        for _, name in socket.if_nameindex():
            with contextlib.suppress(OSError):
                reply = fcntl.ioctl(probe, 0x8915, struct.pack("256s", name.encode()))
                if not (address := socket.inet_ntoa(reply[20:24])).startswith("127."):
                    return address
    return None


@pytest.fixture(scope="module")
def keys(tmp_path_factory):
    folder = tmp_path_factory.mktemp("keys")
    hosts = ",".join(filter(None, ["localhost", "127.0.0.1", outer_address()]))
    assert pivotwell("certificates", "--dir", folder, "--host", hosts).returncode == 0
    (folder / "password").write_text(ADMIN[1] + "\n")
    return folder


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, keys):
    """With TLS, an administrator, and the tables `open` and `secret`."""
    folder = tmp_path_factory.mktemp("guarded")
    duckdb.sql(f"COPY (FROM range(100) AS t(n)) TO '{folder}/t.parquet'")
    environment = {
        "PIVOTWELL_PUBLIC": "true",
        "PIVOTWELL_TLS_CERTIFICATE": str(keys / "server.crt"),
        "PIVOTWELL_TLS_KEY": str(keys / "server.key"),
        "PIVOTWELL_ADMIN_PASSWORD_FILE": str(keys / "password"),
    }
    with Cluster(folder / "cluster", [folder], workers=2, environment=environment) as cluster:
        for name in ("open", "secret"):
            run(cluster, ADMIN, create(cluster, name))
        run(cluster, ADMIN, "GRANT SELECT ON open TO PUBLIC")
        yield cluster


@pytest.fixture
def new_user(cluster):
    def new_user() -> tuple[str, str]:
        name, password = f"u{uuid.uuid4().hex[:8]}", uuid.uuid4().hex
        run(cluster, ADMIN, f"CREATE USER {name} WITH PASSWORD '{password}'")
        return name, password

    return new_user


def create(cluster: Cluster, table: str) -> str:
    location = cluster.folder.parent / "t.parquet"
    return f"CREATE EXTERNAL TABLE {table} STORED AS PARQUET LOCATION '{location}'"


def connect(cluster: Cluster, login: tuple[str, str], **options) -> psycopg.Connection:
    return cluster.connect(user=login[0], password=login[1], **options)


def run(cluster: Cluster, login: tuple[str, str], sql: str, **options) -> list[tuple] | None:
    with connect(cluster, login, **options) as connection:
        cursor = connection.execute(sql)
        return cursor.fetchall() if cursor.description else None


def over_flight(address: str, login: tuple[str, str], keys=None) -> adbc.Connection:
    options = {"username": login[0], "password": login[1]}
    if keys:
        options["adbc.flight.sql.client_option.tls_root_certs"] = (keys / "root.crt").read_text()
    return adbc.connect(f"grpc{'+tls' if keys else ''}://{address}", db_kwargs=options)


def fetch(connection, sql: str) -> list[tuple]:
    with connection.cursor() as cursor:
        cursor.execute(sql)
        return cursor.fetchall()


def test_the_first_user_closes_every_door(own_cluster):
    with own_cluster.connect() as founder:
        with pytest.raises(psycopg.Error, match="first user must be an administrator"):
            founder.execute("CREATE USER bob PASSWORD 'b'")
        founder.execute("CREATE USER ada SUPERUSER PASSWORD 'a'; CREATE USER bob PASSWORD 'b'")
    for _ in ("before", "and after a restart"):
        with pytest.raises(psycopg.OperationalError, match="password"):
            own_cluster.connect()
        with pytest.raises(flight.FlightUnauthenticatedError):
            wire.bare(own_cluster).get_flight_info(wire.query("SELECT 1"))
        shell = pivotwell("sql", "--cluster", own_cluster.folder, "-c", "SELECT 1")
        assert shell.returncode == 1 and "PIVOTWELL_PASSWORD" in shell.stderr
        assert run(own_cluster, ("bob", "b"), "SHOW is_superuser") == [("off",)]
        own_cluster.stop()
        own_cluster.start()
    with pytest.raises(psycopg.Error, match="no administrator"):
        run(own_cluster, ("ada", "a"), "ALTER USER ada NOSUPERUSER")


@pytest.mark.parametrize("negotiation", ["postgres", "direct"])
def test_postgres_over_tls_binds_the_login_to_the_certificate(cluster, keys, negotiation):
    strict = {"sslmode": "verify-full", "sslrootcert": keys / "root.crt"}
    strict |= {"channel_binding": "require", "sslnegotiation": negotiation}
    assert run(cluster, ADMIN, "SELECT count(*) FROM secret", **strict) == [(100,)]
    assert run(cluster, ADMIN, "SELECT 1", sslmode="require", channel_binding="disable") == [(1,)]


def test_cli18_a_cancel_over_tls_is_no_error(cluster):
    with connect(cluster, ADMIN, sslmode="require") as connection:
        connection.cancel_safe()
        assert fetch(connection, "SELECT 1") == [(1,)]


@pytest.mark.parametrize("port", ["flight", "sql"])
def test_flight_and_the_shell_over_tls(cluster, keys, port):
    with over_flight(cluster.addresses[port], ADMIN, keys) as connection:
        assert fetch(connection, "SELECT count(*) FROM secret") == [(100,)]
    with pytest.raises(adbc.Error, match="28P01"):
        over_flight(cluster.addresses[port], ("admin", "wrong"), keys)
    shell = ["sql", "--server", cluster.addresses[port], "-U", "admin", "--format", "csv"]
    shell += ["--password-file", keys / "password", "-c", "SELECT count(*) AS n FROM secret"]
    assert pivotwell(*shell, "--tls-ca", keys / "root.crt").stdout == "n\n100\n"
    stranger = pivotwell(*shell, "--tls-ca", cluster.folder / "certificates" / "ca.crt")
    assert stranger.returncode == 1 and "UnknownIssuer" in stranger.stderr


@pytest.mark.skipif(not outer_address(), reason="this machine has only loopback")
def test_beyond_loopback_there_is_no_login_without_tls(cluster, keys):
    host = outer_address()
    assert run(cluster, ADMIN, "SELECT 1", host=host, sslmode="require") == [(1,)]
    with pytest.raises(psycopg.OperationalError, match="without TLS"):
        connect(cluster, ADMIN, host=host, sslmode="disable")
    address = cluster.addresses["flight"].replace("127.0.0.1", host)
    over_flight(address, ADMIN, keys).close()
    with pytest.raises(adbc.Error, match="without TLS"):
        over_flight(address, ADMIN)
    assert "TLS failed" in pivotwell("sql", "--server", address, "-c", "SELECT 1").stderr


def test_no_port_opens_beyond_loopback_without_a_user(keys, tmp_path):
    command = ["coordinator", *(f"--{port}=127.0.0.1:0" for port in ("sql", "http", "listen"))]
    command += ["--flight", "0.0.0.0:0", "--dir", tmp_path, "--catalog", tmp_path / "catalog.db"]
    node = pivotwell(
        *command, "--tls-certificate", keys / "server.crt", "--tls-key", keys / "server.key"
    )
    assert node.returncode == 1 and "without a user" in node.stderr


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM secret",
        'SELECT * FROM pivotwell.public."secret"',
        "EXPLAIN SELECT * FROM SECRET",
        "SELECT (SELECT max(n) FROM secret) FROM open",
        "SELECT n FROM open ORDER BY (SELECT max(n) FROM secret)",
        "SELECT n FROM open UNION SELECT n FROM open, LATERAL (SELECT 1 FROM secret) AS s",
        "WITH secret AS (SELECT * FROM secret) SELECT * FROM secret",
        "SELECT * FROM (WITH secret AS (SELECT 1) SELECT * FROM secret) AS a, secret",
        "SELECT * FROM secret, pg_catalog.pg_class",
        "DECLARE c CURSOR WITH HOLD FOR SELECT * FROM secret",
        "COPY secret TO STDOUT",
        "COPY open TO '/tmp/mine.csv'",
        "COPY open FROM '/tmp/mine.csv'",
        "CREATE TABLE mine AS SELECT 1",
        "INSERT INTO open VALUES (1)",
        "CREATE VIEW mine AS SELECT 1",
        "DROP TABLE open",
        "ANALYZE open",
        "ALTER TABLE open SET (row_count = 1)",
        "CREATE EXTERNAL TABLE mine STORED AS PARQUET LOCATION '/'",
        "CREATE USER friend PASSWORD 'x'",
        "ALTER USER admin PASSWORD 'x'",
        "ALTER USER {me} SUPERUSER PASSWORD 'x'",
        "GRANT SELECT ON secret TO {me}",
    ],
)
def test_an_analyst_may_not(cluster, new_user, sql):
    analyst = new_user()
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        run(cluster, analyst, sql.format(me=analyst[0]))
    connection = over_flight(cluster.addresses["flight"], analyst)
    with connection, pytest.raises(adbc.Error, match="42501"):
        fetch(connection, sql.format(me=analyst[0]))


def test_rights_change_under_an_open_session(cluster, new_user):
    analyst = name, _ = new_user()
    table = f"t_{name}"

    def reads() -> bool:
        with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
            return session.execute(f"SELECT count(*) FROM {table}").fetchall() == [(100,)]
        return False

    with connect(cluster, analyst) as session:
        for change, may in [
            (create(cluster, table), False),
            (f"GRANT SELECT ON {table} TO {name}", True),
            (f"REVOKE SELECT ON TABLE {table} FROM {name}", False),
            (f"GRANT SELECT ON ALL TABLES IN SCHEMA public TO {name}", True),
            (f"DROP TABLE {table}; {create(cluster, table)}", False),
            (f"GRANT pg_read_all_data TO {name}", True),
            (f"REVOKE pg_read_all_data FROM {name}", False),
            (f"ALTER USER {name} SUPERUSER", True),
            (f"ALTER USER {name} NOSUPERUSER", False),
        ]:
            run(cluster, ADMIN, change)
            assert reads() == may, change
        run(cluster, ADMIN, f"DROP USER {name}; CREATE USER {name} SUPERUSER")
        with pytest.raises(psycopg.Error, match="has been dropped"):
            reads()


def test_a_view_shows_what_it_selects_and_opens_nothing_else(cluster, new_user):
    analyst = name, _ = new_user()
    run(cluster, ADMIN, "CREATE VIEW few AS SELECT n FROM secret WHERE n < 3")
    with connect(cluster, analyst) as session:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            session.execute("SELECT * FROM few")
        run(cluster, ADMIN, f"GRANT SELECT ON few TO {name}")
        assert session.execute("SELECT count(*) FROM few").fetchall() == [(3,)]
        rights = (
            "SELECT has_table_privilege('few', 'SELECT'), has_table_privilege('secret', 'SELECT')"
        )
        assert session.execute(rights).fetchall() == [(True, False)]
        for sql in [
            "PREPARE p AS SELECT $1 FROM few; EXECUTE p((SELECT max(n) FROM secret))",
            "SELECT * FROM few, (TABLE secret) AS s",
            "WITH RECURSIVE secret AS (SELECT * FROM public.secret) SELECT * FROM few, secret",
            "WITH RECURSIVE s AS (SELECT * FROM secret), secret AS (SELECT 1) SELECT * FROM few, s",
            "WITH s AS (SELECT * FROM secret), secret AS (SELECT 1) SELECT * FROM few, s",
            "WITH RECURSIVE secret AS (SELECT * FROM secret) SELECT * FROM few, secret",
            'WITH "Secret" AS (SELECT 1) SELECT * FROM few, Secret',
            "WITH secret AS (SELECT 1) SELECT * FROM few, public.secret",
        ]:
            with pytest.raises(psycopg.Error):
                session.execute(sql)
        own = "WITH secret AS (SELECT 7 AS m) SELECT max(m) FROM few, secret"
        assert session.execute(own).fetchall() == [(7,)]
        run(cluster, ADMIN, "DROP VIEW few; CREATE VIEW few AS SELECT * FROM secret")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            session.execute("SELECT * FROM few")


def test_an_analyst_sees_and_cancels_only_their_own_queries(cluster, new_user):
    ada, bob = new_user(), new_user()
    join = "SELECT count(*) FROM open a JOIN open b USING (n) JOIN open c USING (n)"
    logged = "SELECT DISTINCT query_id FROM system.adaptations"
    with connect(cluster, ada) as session:
        for seed in range(1, 20):
            session.execute(f"SET pivotwell.pivot_chaos = {seed}; {join}")
        pivoted = session.execute(logged).fetchall()
    assert pivoted and set(pivoted) <= set(run(cluster, ADMIN, logged))
    assert run(cluster, bob, logged) == []
    for also in ("", ", open", ", pg_catalog.pg_database"):
        seen = run(cluster, bob, f"SELECT DISTINCT user_name FROM system.queries {also}")
        assert set(seen) <= {(bob[0],)}
    assert run(cluster, bob, "SELECT name FROM system.users") == [(bob[0],)]

    client = wire.bare(cluster)
    as_ada, as_bob = (
        flight.FlightCallOptions(headers=[wire.bare(cluster).authenticate_basic_token(*login)])
        for login in (ada, bob)
    )
    info = client.get_flight_info(wire.query(ENDLESS), as_ada)
    with pytest.raises(Exception, match="ERROR "):
        client.do_get(info.endpoints[0].ticket, as_bob).read_chunk()
    cancel = flight.Action("CancelFlightInfo", wire.field(1, info.serialize()))
    assert [it.body for it in client.do_action(cancel, as_bob)] == [b"\x08\x03"]
    ((query_id,),) = run(cluster, ada, "SELECT max(query_id) FROM system.queries")
    with pytest.raises(psycopg.errors.UndefinedObject):
        run(cluster, bob, f"CANCEL QUERY {query_id}")
    reader = client.do_get(info.endpoints[0].ticket, as_ada)
    assert all(reader.read_chunk().data.num_rows for _ in range(100))
    reader.cancel()


def test_a_new_password_ends_the_old_one_and_its_passes(cluster, new_user):
    analyst = name, _ = new_user()
    old_pass = wire.bare(cluster).authenticate_basic_token(*analyst)
    with connect(cluster, analyst) as session:
        verifier = session.pgconn.encrypt_password(b"second", name.encode(), b"scram-sha-256")
        session.execute(f"ALTER USER {name} PASSWORD '{verifier.decode()}'")
    assert run(cluster, (name, "second"), "SELECT count(*) FROM open") == [(100,)]
    with pytest.raises(psycopg.OperationalError, match="authentication failed"):
        connect(cluster, analyst)
    with pytest.raises(flight.FlightUnauthenticatedError):
        options = flight.FlightCallOptions(headers=[old_pass])
        wire.bare(cluster).get_flight_info(wire.query("SELECT 1"), options)


def test_a_pass_and_a_change_of_rights_hold_at_every_coordinator(tmp_path):
    with Cluster(tmp_path, workers=1, coordinators=2) as cluster, cluster.connect() as founder:
        other = flight.connect(f"grpc://{cluster.coordinators[1].doors['flight']}")
        founder.execute("CREATE USER ada SUPERUSER PASSWORD 'a'; CREATE USER bob PASSWORD 'b'")
        founder.execute("CREATE VIEW v AS SELECT 1")
        bobs = [wire.bare(cluster).authenticate_basic_token("bob", "b")]
        for change, refusal in [
            ("SELECT 1", "42501"),
            ("GRANT SELECT ON v TO bob", None),
            ("REVOKE SELECT ON v FROM bob", "42501"),
            ("DROP USER bob", "28000"),
        ]:
            founder.execute(change)
            with pytest.raises(Exception, match=refusal) if refusal else contextlib.nullcontext():
                options = flight.FlightCallOptions(headers=bobs)
                other.get_flight_info(wire.query("SELECT * FROM v"), options)


def test_a_password_is_written_nowhere(cluster, tmp_path):
    secret = uuid.uuid4().hex
    command = [paths.PROGRAM, "sql", "--cluster", cluster.folder, "-U", "admin"]
    with Terminal(command, tmp_path, columns=120) as terminal:
        terminal.wait("Password for admin:")
        wait_until(lambda: not terminal.echoes, "the terminal to stop echoing")
        terminal.type(ADMIN[1] + "\r")
        terminal.enter(f"CREATE USER careful PASSWORD '{secret}';")
        terminal.enter("SELECT 'remembered';")
        terminal.wait("(1 row)")
        assert "keeper" not in terminal.text
    for mistake in ("ALTER USER careful PASWORD '{}'", "CRAETE USER x PASSWORD '{}'"):
        with pytest.raises(psycopg.errors.SyntaxError):
            run(cluster, ADMIN, mistake.format(secret))
    with pytest.raises(psycopg.OperationalError):
        connect(cluster, (secret, "careful"))
    assert run(cluster, ("careful", secret), "SELECT count(*) FROM open") == [(100,)]
    history = tmp_path / ".pivotwell_history"
    assert "remembered" in history.read_text()
    for file in (history, *cluster.folder.rglob("*")):
        assert not file.is_file() or secret.encode() not in file.read_bytes(), file


def scram_packets(name: str) -> list[bytes]:
    """A login whose last message is well formed, and proves nothing."""
    startup = struct.pack(">I", 3 << 16) + f"user\0{name}\0database\0pivotwell\0\0".encode()
    first = b"n,,n=,r=abc"
    first = b"SCRAM-SHA-256\0" + struct.pack(">I", len(first)) + first
    bodies = [(b"", startup), (b"p", first), (b"p", b"c=biws,r=abc,p=" + b"A" * 43 + b"=")]
    return [kind + struct.pack(">I", len(body) + 4) + body for kind, body in bodies]


def replies_to(cluster: Cluster, sent: bytes) -> bytes:
    host, port = cluster.addresses["sql"].split(":")
    with socket.create_connection((host, int(port)), 30) as peer:
        peer.sendall(sent)
        with contextlib.suppress(OSError):
            peer.shutdown(socket.SHUT_WR)
        with contextlib.suppress(ConnectionError):
            return peer.makefile("rb").read()
    return b""


def first_challenge(cluster: Cluster, name: str) -> tuple[bytes, ...]:
    """The salt and the iterations that the coordinator asks `name` to use."""
    replies = replies_to(cluster, b"".join(scram_packets(name)[:2]))
    return re.search(rb",s=(.*),i=(\d+)", replies).groups()


def test_no_damaged_login_gets_in_or_does_harm(cluster):
    noise, login, refused = random.Random(1), b"".join(scram_packets("admin")), 0
    for _ in range(3000):
        damaged = bytearray(login)
        for _ in range(noise.randrange(1, 4)):
            damaged[noise.randrange(len(login))] = noise.choice(
                [*b"\0,=\xff", noise.randrange(256)]
            )
        replies = replies_to(cluster, damaged)
        assert AUTHENTICATED not in replies and b"XX000" not in replies, damaged
        refused += b"SFATAL" in replies
    assert refused > 500 and "panic" not in cluster.log_of(cluster.coordinator)
    assert run(cluster, ADMIN, "SELECT 1") == [(1,)]


def test_a_refusal_does_not_tell_whether_the_user_exists(cluster, new_user):
    name, _ = new_user()
    refusals = set()
    for guess in (name, "nobody"):
        with pytest.raises(psycopg.OperationalError) as refusal:
            connect(cluster, (guess, "wrong"))
        refusals.add(str(refusal.value).replace(guess, ""))
    assert len(refusals) == 1
    real, unreal, again, other = (first_challenge(cluster, it) for it in (name, "x", "x", "y"))
    assert unreal == again != other and len(real[0]) == len(unreal[0]) and real[1] == unreal[1]


def test_guessing_is_slow_at_any_door_and_locks_nobody_out(cluster, new_user):
    victim = name, _ = new_user()

    def guess(number: int) -> None:
        with pytest.raises(Exception, match="authentication failed"):
            if number % 2:
                connect(cluster, (name, str(number)), sslmode="disable")
            else:
                wire.bare(cluster).authenticate_basic_token(name, str(number))

    started = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(9) as pool:
        list(pool.map(guess, range(9)))
    assert time.monotonic() - started > 3.9
    assert run(cluster, victim, "SELECT 1") == [(1,)]


def test_thousands_of_silent_callers_keep_nobody_out(cluster):
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    with contextlib.ExitStack() as stack:
        callers = []
        for number in range(3000):
            host, port = cluster.addresses[("sql", "flight")[number % 2]].split(":")
            callers.append(stack.enter_context(socket.create_connection((host, int(port)), 30)))
            callers[-1].sendall((b"", b"", b"\0\0", b"PRI *", b"\x16\x03", b"\x16")[number % 6])
        assert b"C53300\0" in callers[0].recv(1000) and callers[1].recv(1) == b""
        assert run(cluster, ADMIN, "SELECT count(*) FROM secret") == [(100,)]
        with over_flight(cluster.addresses["flight"], ADMIN) as connection:
            assert fetch(connection, "SELECT count(*) FROM secret") == [(100,)]


def test_one_client_too_many_is_told_so(tmp_path):
    def is_let_in() -> bool:
        return pivotwell("sql", "--cluster", tmp_path, "-c", "SELECT 1").returncode == 0

    two_seats = Cluster(tmp_path, workers=1, environment={"PIVOTWELL_MAX_CONNECTIONS": "2"})
    with two_seats as cluster, cluster.connect():
        with wire.connect(cluster):
            with pytest.raises(psycopg.OperationalError, match="too many clients"):
                cluster.connect()
            assert not is_let_in()
        wait_until(is_let_in, "a seat to come free")
