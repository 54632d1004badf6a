-- The workers that keep a replica of the catalog. While the set changes, the previous ones are listed too.
CREATE TABLE catalog_replicas (
    worker      TEXT NOT NULL,
    is_previous BIGINT NOT NULL,
    zone        TEXT,
    PRIMARY KEY (worker, is_previous)
);
