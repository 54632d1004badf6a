"""PostgreSQL's JDBC driver keeps its named statements and its portal through a gateway."""

import subprocess

from harness import maven
from tests.gateway.conftest import ROWS

PROGRAM = """
import java.sql.*;
public class Moves {
    public static void main(String[] arguments) throws Exception {
        var c = DriverManager.getConnection(arguments[0] + "?user=ada&prepareThreshold=1");
        c.createStatement().execute("CREATE TABLE log (n bigint)");
        var insert = c.prepareStatement("INSERT INTO log VALUES (?)");
        var join = c.prepareStatement("SELECT n FROM numbers JOIN numbers b USING (n) WHERE n > ?");
        join.setFetchSize(1000);
        for (int round = 0; round < 2; round++) {
            c.setAutoCommit(false);
            join.setLong(1, 0);
            var seen = new java.util.HashSet<Long>();
            for (var rows = join.executeQuery(); rows.next(); ) {
                if (!seen.add(rows.getLong(1))) throw new Exception("a row came twice");
                if (seen.size() == 12345) {
                    System.out.println("halfway");
                    System.in.read();
                }
            }
            c.setAutoCommit(true);
            insert.setLong(1, seen.size());
            insert.executeUpdate();
        }
    }
}
"""


def test_a_result_set_is_read_on_after_every_coordinator_has_restarted(pair, client, tmp_path):
    (tmp_path / "Moves.java").write_text(PROGRAM)
    command = [
        "java",
        "-cp",
        maven.jar("org.postgresql:postgresql:42.7.13"),
        tmp_path / "Moves.java",
    ]
    command.append(f"jdbc:postgresql://{pair.addresses['gateway']}/pivotwell")
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as java:
        for _ in java.stdout:
            for node in pair.coordinators:
                pair.restart(node)
            print(file=java.stdin, flush=True)
    assert (java.returncode, client.execute("SELECT n FROM log").fetchall()) == (0, [(ROWS,)] * 2)
