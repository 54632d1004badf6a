"""Names and rights outlast the loss of a node, and of the catalog."""

import concurrent.futures
import threading

import psycopg

from harness.cluster import Cluster, wait_until
from tests.bugs import on_each_catalog
from tests.bugs.test_recovery import RECOVER, back_up, lose_catalog

from .conftest import User

USERS = """CREATE USER boss SUPERUSER PASSWORD 'boss'; CREATE USER ann PASSWORD 'ann';
           CREATE USER ben PASSWORD 'ben'; CREATE SCHEMA AUTHORIZATION ann;
           GRANT USAGE ON SCHEMA ann TO ben"""


@on_each_catalog
def test_a_recovered_catalog_has_the_latest_names_and_rights(tmp_path, catalog):
    with Cluster(tmp_path / "cluster", workers=3, catalog=catalog) as cluster:
        User(cluster, "anybody")(USERS)
        ann = User(cluster, "ann")
        ann("CREATE TABLE a AS SELECT 1 AS x; CREATE TABLE b AS SELECT 2 AS x")
        ann("CREATE VIEW v AS SELECT x FROM a; GRANT SELECT ON a TO ben")
        backup = back_up(cluster)
        User(cluster, "boss")("CREATE ROLE team; GRANT team TO ben")
        ann("ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b")
        ann("REVOKE SELECT ON b FROM ben; GRANT SELECT ON v TO team; ALTER TABLE b RENAME x TO y")
        lose_catalog(cluster, backup)
        User(cluster, "boss")(RECOVER)
        ann, ben = User(cluster, "ann"), User(cluster, "ben")
        assert ann("SELECT a.x, b.y FROM a, b") == [(2, 1)]
        assert ben("SELECT x FROM ann.v") == [(1,)]
        assert ben.refusal("SELECT * FROM ann.a") == ben.refusal("SELECT * FROM ann.b") == "42501"


def test_a_table_that_is_rebuilt_by_renames_is_whole_while_nodes_die(tmp_path):
    with Cluster(tmp_path, workers=4, coordinators=2) as cluster:
        User(cluster, "anybody")(USERS)
        steady, doomed = cluster.coordinators
        rows = "SELECT {} AS version FROM generate_series(1, 1000)"
        User(cluster, "ann")(f"CREATE TABLE t AS {rows.format(0)}; GRANT SELECT ON t TO ben")
        confirmed, done = [0], threading.Event()

        def rebuild() -> None:
            version = 0
            while not done.is_set():
                version += 1
                try:
                    ann = User(cluster, "ann", doomed)
                    with ann.connection:
                        ann(f"""BEGIN; CREATE TABLE next AS {rows.format(version)};
                                GRANT SELECT ON next TO ben; ALTER TABLE t RENAME TO last;
                                ALTER TABLE next RENAME TO t; DROP TABLE last; COMMIT""")
                    confirmed.append(version)
                except psycopg.OperationalError:
                    done.wait(0.05)

        ben = User(cluster, "ben", steady)

        def read_through_some_rebuilds() -> None:
            wanted = len(confirmed) + 3

            def has_enough() -> bool:
                least = confirmed[-1]
                [(version, count)] = ben("SELECT version, count(*) FROM ann.t GROUP BY 1")
                assert version >= least and count == 1000
                return len(confirmed) >= wanted

            wait_until(has_enough, "three rebuilds")

        with concurrent.futures.ThreadPoolExecutor() as pool:
            rebuilding = pool.submit(rebuild)
            try:
                for node in [doomed, cluster.workers[0], doomed]:
                    read_through_some_rebuilds()
                    node.kill()
                    cluster.restart(node)
                read_through_some_rebuilds()
            finally:
                done.set()
            rebuilding.result()
        assert User(cluster, "ann")("SELECT name FROM system.tables") == [("t",)]
