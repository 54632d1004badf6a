"""The tutorial's statements run, and show what it says they do."""

import re
import subprocess

from harness import paths


def test_the_tutorial(own_cluster):
    blocks = re.findall(r"```sql\n(.*?)```", (paths.ROOT / "docs/tutorial.md").read_text(), re.S)
    shell = [paths.PROGRAM, "sql", "--cluster", own_cluster.folder]
    ran = subprocess.run(shell, input="".join(blocks), capture_output=True, text=True)
    assert ran.returncode == 0, ran.stderr
    assert "Slowest steps" in ran.stdout
    pivots = """SELECT count(*) FROM system.adaptations JOIN system.queries USING (query_id)
        WHERE sql LIKE 'SELECT s.service%'"""
    with own_cluster.connect() as connection:
        assert connection.execute(pivots).fetchone()[0] > 0


def test_the_queries_for_troubleshooting(own_cluster):
    page = (paths.ROOT / "docs/troubleshooting.md").read_text()
    queries = re.findall(r"^SELECT .*;$", page, re.M)
    with own_cluster.connect() as connection:
        assert [connection.execute(sql).fetchall() for sql in queries] == [[], [], []]
