"""Pivotwell for a notebook: a cluster on this machine, and answers as Arrow tables.

with pivotwell.cluster() as cluster, pivotwell.connect(cluster) as db:
    print(db.sql("SELECT count(*) FROM freight('scans', 1, 1)"))
"""

from .connection import Connection, connect
from .local_cluster import Cluster, ClusterError, cluster

__all__ = ["Cluster", "ClusterError", "Connection", "cluster", "connect"]
