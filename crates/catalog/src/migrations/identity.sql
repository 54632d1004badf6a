-- The ids that this cluster's workers may have in their folders. See identity.rs.
CREATE TABLE cluster_ids (
    age BIGINT PRIMARY KEY, -- 0 for the current one
    id  TEXT NOT NULL
);

-- A replica is a disk. It was a worker's name, which tells the disk only if one is listed under it.
CREATE TABLE replica_disks (
    worker      TEXT NOT NULL,
    is_previous BIGINT NOT NULL,
    zone        TEXT,
    disk        BIGINT NOT NULL,
    PRIMARY KEY (disk, is_previous)
);
INSERT INTO replica_disks
SELECT worker, is_previous, zone,
    CASE (SELECT count(*) FROM disks WHERE name = own.worker)
        WHEN 1 THEN (SELECT max(id) FROM disks WHERE name = own.worker)
        ELSE (SELECT count(DISTINCT worker) FROM catalog_replicas WHERE worker <= own.worker)
    END
FROM catalog_replicas own;
DROP TABLE catalog_replicas;
ALTER TABLE replica_disks RENAME TO catalog_replicas;
