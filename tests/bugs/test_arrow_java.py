"""Arrow's Java clients: the JDBC driver, ADBC and `FlightSqlClient`."""

import subprocess

import pytest

from harness import maven
from harness.cluster import Cluster, wait_until
from harness.flight import bare, query
from harness.proxy import Proxy
from tests.bugs import known_issue

#: The later one names itself in its user agent, and the earlier one does not.
each_jdbc = pytest.mark.parametrize("version", ["18.3.0", "19.0.0"])
OPT_IN = "&pivotwell.arrow_jdbc_writes=on"
ADBC = "org.apache.arrow.adbc:adbc-driver-flight-sql:0.20.0"
FROM_WORKERS = "SELECT timestamp '2024-07-01 12:20', sum(x) FROM generate_series(1, 1000000) x"

PROGRAM = """
import java.sql.*;
import java.util.*;
%s
public class Program {
    interface Step { void run() throws Exception; }

    /** Prints one line: "ok", or the messages of the error. */
    static void attempt(Step step) {
        try {
            step.run();
            System.out.println("ok");
        } catch (Exception error) {
            String all = "";
            for (Throwable it = error; it != null; it = it.getCause()) all += it + " ";
            System.out.println(all.replace('\\n', ' '));
        }
    }

    /** Waits while the test breaks the connection. */
    static void cut() throws Exception {
        System.out.println("cut");
        System.in.read();
    }

    public static void main(String[] arguments) throws Exception {
        String host = arguments[0].split(":")[0];
        int port = Integer.parseInt(arguments[0].split(":")[1]);
        try {
            %s
        } catch (Throwable error) {
            error.printStackTrace();
            System.exit(1);
        }
        System.exit(0);
    }
}
"""
ARROW_IMPORTS = """
import org.apache.arrow.adbc.core.*;
import org.apache.arrow.adbc.driver.flightsql.FlightSqlDriver;
import org.apache.arrow.flight.*;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.*;
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=2, slots=2) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    """An autocommit connection. The table `t` has the key 1."""
    with cluster.connect(prepare_threshold=None) as connection:
        connection.execute("CREATE OR REPLACE TABLE t AS SELECT 1 AS a")
        yield connection


def keys(db) -> list[int]:
    return [a for (a,) in db.execute("SELECT a FROM t ORDER BY a")]


@pytest.fixture
def java(cluster, tmp_path):
    """Runs the body of a `main`, and returns the lines that it prints."""

    def run(class_path, body: str, imports: str = "", zone: str = "UTC") -> list[str]:
        (tmp_path / "Program.java").write_text(PROGRAM % (imports, body))
        proxy, lines = Proxy(cluster.addresses["flight"]), []
        options = ["--add-opens=java.base/java.nio=ALL-UNNAMED", f"-Duser.timezone={zone}"]
        command = ["timeout", "300", "java", *options, "-cp", class_path]
        command += [tmp_path / "Program.java", proxy.address]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        with subprocess.Popen(command, **pipes) as program:
            for line in program.stdout:
                if line == "cut\n":
                    proxy.cut()
                    print(file=program.stdin, flush=True)
                else:
                    lines.append(line.strip())
        assert program.returncode == 0, lines
        return lines

    return run


@pytest.fixture
def jdbc(java, version):
    """Like `java`, with `c` connected by a URL that ends in `more`."""

    def run(body: str, more: str = "", zone: str = "UTC") -> list[str]:
        url = f'"jdbc:arrow-flight-sql://" + arguments[0] + "/?useEncryption=false{more}"'
        driver = maven.jar(f"org.apache.arrow:flight-sql-jdbc-driver:{version}")
        return java(driver, f"Connection c = DriverManager.getConnection({url});{body}", zone=zone)

    return run


def is_refused(line: str) -> bool:
    return all(it in line for it in ["25006", "jdbc:postgresql://", OPT_IN[1:]])


@each_jdbc
def test_k74_a_batch_without_parameters_is_refused(jdbc, db):
    (line,) = jdbc("""attempt(() -> {
        var batch = c.prepareStatement("INSERT INTO t VALUES (4)");
        batch.addBatch();
        batch.addBatch();
        batch.executeBatch();
    });""")
    assert is_refused(line) and keys(db) == [1], line


@each_jdbc
@pytest.mark.parametrize("login", ["", "&user=ada&password=x"], ids=["nameless", "named"])
def test_k78_no_write_outlives_a_rollback(jdbc, db, login):
    *writes, read, analysis = jdbc(
        """
        c.setAutoCommit(false);
        var bound = c.prepareStatement("INSERT INTO t VALUES (?)");
        bound.setInt(1, 5);
        attempt(() -> bound.executeUpdate());
        attempt(() -> bound.execute());
        attempt(() -> { bound.addBatch(); bound.addBatch(); bound.executeBatch(); });
        attempt(() -> c.createStatement().executeUpdate("INSERT INTO t VALUES (2)"));
        attempt(() -> c.createStatement().executeQuery("INSERT INTO t VALUES (3); SELECT 1"));
        attempt(() -> c.prepareStatement("CREATE OR REPLACE TABLE t AS SELECT 9 AS a").execute());
        attempt(() -> c.createStatement().execute("CREATE VIEW v AS SELECT 1"));
        attempt(() -> c.createStatement().execute("DROP TABLE t"));
        c.rollback();
        var rows = c.createStatement().executeQuery("SELECT sum(a) FROM t");
        while (rows.next()) System.out.println(rows.getInt(1));
        attempt(() -> c.createStatement().execute("ANALYZE t"));""",
        login,
    )
    assert keys(db) == [1]
    assert [line for line in writes if not is_refused(line)] == []
    assert (len(writes), read, analysis) == (8, "1", "ok")


@known_issue("after opting in, a batch without parameters runs once", fails_with=r"\[1, 4\] ==")
@each_jdbc
def test_k74_a_batch_without_parameters_runs_each_entry_after_opting_in(jdbc, db):
    body = """var batch = c.prepareStatement("INSERT INTO t VALUES (4)");
        batch.addBatch();
        batch.addBatch();
        batch.executeBatch();"""
    jdbc(body, OPT_IN)
    assert keys(db) == [1, 4, 4]


@known_issue("after opting in, rollback() keeps the rows", fails_with=r"\[1, 2\] ==")
@each_jdbc
def test_k78_a_rollback_undoes_a_write_after_opting_in(jdbc, db):
    body = """c.setAutoCommit(false);
        c.createStatement().executeUpdate("INSERT INTO t VALUES (2)");
        c.rollback();"""
    jdbc(body, OPT_IN)
    assert keys(db) == [1]


@each_jdbc
def test_k78_a_url_that_opts_in_writes_and_has_transactions_in_sql(jdbc, db):
    jdbc(
        """
        var bound = c.prepareStatement("INSERT INTO t VALUES (?)");
        for (int a = 2; a < 4; a++) { bound.setInt(1, a); bound.addBatch(); }
        bound.executeBatch();
        cut();
        for (var sql : List.of("BEGIN", "INSERT INTO t VALUES (4)", "ROLLBACK"))
            c.createStatement().execute(sql);""",
        "&user=ada&password=x" + OPT_IN,
    )
    assert keys(db) == [1, 2, 3]


@each_jdbc
@pytest.mark.parametrize("zone", ["UTC", "Asia/Kolkata"])
def test_k77_a_bound_time_is_stored_and_found_as_itself(jdbc, db, zone):
    db.execute("CREATE OR REPLACE TABLE times (ts timestamp, tz timestamptz, t time, d date)")
    found = jdbc(
        """
        var at = Timestamp.valueOf("2024-03-01 10:20:30.456");
        var insert = "INSERT INTO times VALUES (?, ?, ?, ?)";
        var select = "SELECT count(*) FROM times WHERE ts = ? AND tz = ? AND t = ? AND d = ?";
        for (var sql : List.of(insert, select)) {
            var bound = c.prepareStatement(sql);
            bound.setTimestamp(1, at);
            bound.setTimestamp(2, at);
            bound.setTime(3, Time.valueOf("12:34:56"));
            bound.setDate(4, java.sql.Date.valueOf("2024-03-01"));
            if (sql == insert) bound.executeUpdate();
            else for (var rows = bound.executeQuery(); rows.next(); )
                System.out.println(rows.getInt(1));
        }""",
        f"{OPT_IN}&timezone={zone}",
        zone,
    )
    db.execute(f"SET timezone = '{zone}'")
    stored = db.execute("SELECT ts::text, tz::timestamp::text, t::text, d::text FROM times")
    at = "2024-03-01 10:20:30.456"
    assert (stored.fetchall(), found) == ([(at, at, "12:34:56", "2024-03-01")], ["1"])


@each_jdbc
def test_k76_without_a_user_name_no_kind_of_setting_is_left_to_be_lost(jdbc, db):
    texts = [
        "SELECT set_config('timezone', 'Asia/Tokyo', false)",
        "SELECT set_config('timezone', 'Asia/Tokyo', false) FROM t",
        "SET timezone = 'Asia/Tokyo'; SELECT 1",
        "INSERT INTO t VALUES (2); SET timezone = 'Asia/Tokyo'",
        "BEGIN; SET timezone = 'Asia/Tokyo'; COMMIT",
    ]
    steps = "".join(f'attempt(() -> c.createStatement().execute("{it}"));' for it in texts)
    show = """var rows = c.createStatement().executeQuery("SHOW timezone");
        while (rows.next()) System.out.println(rows.getString(1));"""
    *refusals, zone = jdbc(steps + show, OPT_IN)
    assert ["0A000" in it and "TimeZone" in it for it in refusals] == [True] * len(texts)
    assert (zone, keys(db)) == ("UTC", [1])


def test_k78_adbc_for_java_writes_without_opting_in(java, db):
    lines = java(
        maven.class_path(ADBC),
        """
        var allocator = new RootAllocator();
        var options = new HashMap<String, Object>();
        AdbcDriver.PARAM_URI.set(options, "grpc+tcp://" + arguments[0]);
        var c = new FlightSqlDriver(allocator).open(options).connect();
        var plain = c.createStatement();
        plain.setSqlQuery("INSERT INTO t VALUES (2)");
        plain.executeUpdate();

        var a = new IntVector("a", allocator);
        a.setSafe(0, 3);
        a.setSafe(1, 4);
        a.setValueCount(2);
        var bound = c.createStatement();
        bound.setSqlQuery("INSERT INTO t VALUES (?)");
        bound.prepare();
        bound.bind(VectorSchemaRoot.of(a));
        bound.executeUpdate();
        attempt(() -> c.setAutoCommit(false));""",
        ARROW_IMPORTS,
    )
    assert keys(db) == [1, 2, 3, 4]
    assert "not supported" in lines[0], "a rollback could be dropped in silence, as by JDBC"


@pytest.mark.parametrize("login", ["", "repeated"], ids=["no pass", "the login's pass"])
def test_k79_a_java_client_that_sends_transactions_has_them_whole(java, db, login):
    given = 'flight.authenticateBasicToken("ada", "x").get()' if login else ""
    lines = java(
        maven.class_path(ADBC),
        f"""
        var at = Location.forGrpcInsecure(host, port);
        var flight = FlightClient.builder(new RootAllocator(), at).build();
        var c = new FlightSqlClient(flight);
        CallOption[] o = {{{given}}};
        for (int a = 2; a < 4; a++) {{
            var open = c.beginTransaction(o);
            c.prepare("INSERT INTO t VALUES (" + a + ")", open, o).executeUpdate(o);
            if (a == 2) c.commit(open, o); else c.rollback(open, o);
        }}
        var open = c.beginTransaction(o);
        var prepared = c.prepare("INSERT INTO t VALUES (4)", open, o);
        cut();
        attempt(() -> prepared.executeUpdate(o));
        c.rollback(open, o);""",
        ARROW_IMPORTS,
    )
    assert keys(db) == [1, 2], lines


@pytest.mark.parametrize(
    "version",
    [
        pytest.param("18.3.0", marks=known_issue("it is unchecked", fails_with="FlightRun")),
        "19.0.0",
    ],
)
def test_k77_the_refusal_of_an_instant_is_an_sql_exception(jdbc):
    body = """attempt(() -> {
        var bound = c.prepareStatement("SELECT now() = ?");
        bound.setTimestamp(1, new Timestamp(0));
        bound.executeQuery();
    });"""
    (refusal,) = jdbc(body, "", "Europe/Berlin")
    assert refusal.startswith("java.sql.SQL") and "0A000" in refusal, refusal


@each_jdbc
def test_k77_an_instant_is_bound_only_if_the_url_names_the_zone(jdbc):
    body = """attempt(() -> {
        var bound = c.prepareStatement("SELECT timestamptz '2024-03-01 10:00Z' = ?");
        bound.setTimestamp(1, Timestamp.from(java.time.Instant.parse("2024-03-01T10:00:00Z")));
        for (var rows = bound.executeQuery(); rows.next(); ) System.out.println(rows.getBoolean(1));
    });"""
    (refusal,) = jdbc(body, "", "Europe/Berlin")
    assert "0A000" in refusal and "timezone=" in refusal
    assert jdbc(body, "&timezone=Europe/Berlin", "Europe/Berlin") == ["true", "ok"]


@each_jdbc
@pytest.mark.parametrize("zone", ["UTC", "Europe/Berlin", "America/New_York"])
def test_cli35_times_are_read_as_themselves_in_the_zone_of_the_url(jdbc, zone):
    body = """c.createStatement().execute("SET timezone = 'Asia/Tokyo'");
        var rows = c.createStatement().executeQuery(
            "SELECT ts::timestamp, (ts || 'Z')::timestamptz, ts::timestamp::time FROM (VALUES"
            + " ('1960-01-01 23:59:59.5'), ('2024-07-01 00:20:30.123456'), (NULL)) v (ts)"
            + " ORDER BY 1");
        for (int i = 1; i < 4; i++) System.out.println(rows.getMetaData().getColumnTypeName(i));
        while (rows.next()) {
            var instant = rows.getTimestamp(2);
            var time = rows.getTime(3);
            System.out.println(rows.getTimestamp(1) + "," + rows.getObject(1)
                + "," + rows.getString(1) + "," + (instant == null ? null : instant.toInstant())
                + "," + (time == null ? null : new Timestamp(time.getTime())));
        }"""
    got = jdbc(body, f"&user=ada&password=x&timezone={zone}", zone)
    assert got[:3] == ["TIMESTAMP", "TIMESTAMP_WITH_TIMEZONE", "TIME"]
    assert [it.split(",") for it in got[3:]] == [
        ["1960-01-01 23:59:59.5"] * 3 + ["1960-01-01T23:59:59.500Z", "1970-01-01 23:59:59.5"],
        ["2024-07-01 00:20:30.123456"] * 3
        + ["2024-07-01T00:20:30.123456Z", "1970-01-01 00:20:30.123"],
        ["null"] * 5,
    ]


@each_jdbc
@pytest.mark.parametrize(
    "zone",
    [
        "UTC",
        pytest.param(
            "Europe/Berlin",
            marks=known_issue("the driver shifts a timestamp", fails_with="AssertionError.*10:20"),
        ),
    ],
)
def test_cli35_a_timestamp_is_read_as_itself_by_a_url_without_a_zone(jdbc, zone):
    body = """var rows = c.createStatement().executeQuery("SELECT timestamp '2024-07-01 12:20'");
        rows.next();
        System.out.println(rows.getTimestamp(1));"""
    assert jdbc(body, "", zone) == ["2024-07-01 12:20:00.0"]


@each_jdbc
def test_cli35_no_time_is_sent_for_a_zone_that_java_reads_otherwise(jdbc, db):
    values = ["localtimestamp", "now()", "localtime", "current_date", "now()::text"]
    texts = [f"SELECT {it} FROM t" for it in values]
    steps = [f'attempt(() -> c.createStatement().executeQuery("{it}").next());' for it in texts]
    *refusals, date, text = jdbc("".join(steps), "&timezone=GMT-2", "Europe/Berlin")
    assert ["0A000" in it and "timezone=" in it for it in refusals] == [True] * 3
    assert (date, text) == ("ok", "ok")


@each_jdbc
def test_cli35_times_are_also_right_beside_another_coordinator(tmp_path, java, version):
    with Cluster(tmp_path / "cluster", workers=1, coordinators=2) as two:
        wait_until(lambda: has_locations(two), "the coordinators to meet")
        url = f"jdbc:arrow-flight-sql://{two.addresses['flight']}/?useEncryption=false"
        body = f"""var c = DriverManager.getConnection("{url}&timezone=Asia/Tokyo");
            var rows = c.createStatement().executeQuery("{FROM_WORKERS}");
            rows.next();
            System.out.println(rows.getTimestamp(1));"""
        driver = maven.jar(f"org.apache.arrow:flight-sql-jdbc-driver:{version}")
        assert java(driver, body, zone="Asia/Tokyo") == ["2024-07-01 12:20:00.0"]


READS_TIMES = "SELECT timestamp '2024-07-01 12:20', time '00:20'"
PRINTS_TIMES = """
    System.out.println(root.getVector(0).getObject(0) + " " + root.getVector(1).getObject(0));"""
TIMES = ["2024-07-01T12:20 1200000000000"]


def test_cli43_a_client_with_cookies_gets_the_types_of_an_unprepared_query(java):
    body = f"""var at = Location.forGrpcInsecure(host, port);
        var builder = FlightClient.builder(new RootAllocator(), at);
        builder.intercept(new org.apache.arrow.flight.client.ClientCookieMiddleware.Factory());
        var c = new FlightSqlClient(builder.build());
        var headers = new FlightCallHeaders();
        headers.insert("timezone", "Europe/Berlin");
        var o = new HeaderCallOption(headers);
        var ticket = c.execute("{READS_TIMES}", o).getEndpoints().get(0).getTicket();
        var stream = c.getStream(ticket, o);
        stream.next();
        var root = stream.getRoot();{PRINTS_TIMES}"""
    assert java(maven.class_path(ADBC), body, ARROW_IMPORTS) == TIMES


def test_cli43_a_client_with_cookies_reads_times_by_a_prepared_query(java):
    body = f"""var options = new HashMap<String, Object>();
        AdbcDriver.PARAM_URI.set(options, "grpc+tcp://" + arguments[0]);
        options.put("adbc.flight.sql.rpc.with_cookie_middleware", true);
        var it = new FlightSqlDriver(new RootAllocator()).open(options).connect().createStatement();
        it.setSqlQuery("{READS_TIMES}");
        it.prepare();
        attempt(() -> it.executeQuery().getReader().loadNextBatch());"""
    (line,) = java(maven.class_path(ADBC), body, ARROW_IMPORTS)
    assert line == "ok", line


@pytest.mark.parametrize("version", ["19.0.0"])
@pytest.mark.parametrize(
    "zone",
    [
        "UTC",
        pytest.param(
            "Europe/Berlin",
            marks=known_issue("the driver confuses a repeated hour", fails_with="00:30:00Z.*=="),
        ),
    ],
)
def test_cli44_instants_of_a_repeated_hour_stay_apart(jdbc, zone):
    body = """var rows = c.createStatement().executeQuery(
            "SELECT timestamptz '2024-10-27 00:30Z', timestamptz '2024-10-27 01:30Z'");
        rows.next();
        for (int i = 1; i < 3; i++)
            System.out.println(rows.getObject(i, java.time.Instant.class));"""
    got = jdbc(body, f"&timezone={zone}", "Europe/Berlin")
    assert got == ["2024-10-27T00:30:00Z", "2024-10-27T01:30:00Z"]


def has_locations(cluster: Cluster) -> bool:
    return bool(bare(cluster).get_flight_info(query(FROM_WORKERS)).endpoints[0].locations)


def test_n43_other_java_clients_prepare_writes_without_opting_in(java, db):
    body = """var allocator = new RootAllocator();
        var at = Location.forGrpcInsecure(host, port);
        var bare = new FlightSqlClient(FlightClient.builder(allocator, at).build());
        bare.prepare("INSERT INTO t VALUES (2)").executeUpdate();
        var bound = bare.prepare("INSERT INTO t VALUES (?)");
        var values = VectorSchemaRoot.create(bound.getParameterSchema(), allocator);
        ((IntVector) values.getVector(0)).setSafe(0, 3);
        values.setRowCount(1);
        bound.setParameters(values);
        bound.executeUpdate();

        var options = new HashMap<String, Object>();
        AdbcDriver.PARAM_URI.set(options, "grpc+tcp://" + arguments[0]);
        var plain = new FlightSqlDriver(allocator).open(options).connect().createStatement();
        plain.setSqlQuery("INSERT INTO t VALUES (4)");
        plain.prepare();
        plain.executeUpdate();"""
    java(maven.class_path(ADBC), body, ARROW_IMPORTS)
    assert keys(db) == [1, 2, 3, 4]


def found_by(jdbc, column: str, setters: list[str]) -> list[str]:
    return jdbc(
        f'var bound = c.prepareStatement("SELECT count(*) FROM t WHERE {column} = ?");'
        + "".join(
            f"""bound.{setter};
            for (var rows = bound.executeQuery(); rows.next(); )
                System.out.println(rows.getInt(1));"""
            for setter in setters
        )
    )


@pytest.mark.parametrize("version", ["19.0.0"])
@pytest.mark.parametrize("column", ["a", "a::smallint", "a::real"])
def test_k81_a_number_is_not_cut_to_its_parameters_type(jdbc, db, column):
    setters = ["setInt(1, 1)", "setLong(1, 4294967297L)", "setDouble(1, 1.00000001)"]
    assert found_by(jdbc, column, [*setters, "setNull(1, Types.INTEGER)"]) == ["1", "0", "0", "0"]


@each_jdbc
@known_issue("k81: the JDBC driver cuts a fraction to a bigint", fails_with="AssertionError.*'1'")
def test_k81_a_fraction_is_not_cut_to_a_bigint(jdbc, db):
    assert found_by(jdbc, "a::bigint", ["setDouble(1, 1.7)"]) == ["0"]


def test_cli5_calls_that_share_a_java_client_keep_to_their_own_transactions(java, db):
    lines = java(
        maven.class_path(ADBC),
        """
        var at = Location.forGrpcInsecure(host, port);
        var flight = FlightClient.builder(new RootAllocator(), at).build();
        var c = new FlightSqlClient(flight);
        CallOption[] o = {flight.authenticateBasicToken("ada", "x").get()};
        var first = c.beginTransaction(o);
        attempt(() -> c.beginTransaction(o));
        c.executeUpdate("INSERT INTO t VALUES (2)", first, o);
        c.executeUpdate("INSERT INTO t VALUES (3)", o);
        c.rollback(first, o);
        attempt(() -> c.commit(first, o));""",
        ARROW_IMPORTS,
    )
    assert keys(db) == [1, 3]
    assert "25001" in lines[0] and "25P02" in lines[1], lines
