-- One row, made with the catalog. Workers remember it.
CREATE TABLE cluster (id TEXT NOT NULL);

-- One row for each start of a coordinator. It is that coordinator's lease on all its queries.
CREATE TABLE coordinators (
    id         BIGINT PRIMARY KEY,
    name       TEXT NOT NULL,
    version    TEXT NOT NULL,
    address    TEXT NOT NULL,
    sql        TEXT NOT NULL,
    flight     TEXT NOT NULL,
    http       TEXT NOT NULL,
    renewed_at BIGINT NOT NULL,
    -- It has stopped, or another of its name has started.
    gone       BIGINT NOT NULL,
    -- Its part of the limit on running queries.
    seats      BIGINT NOT NULL,
    news       BYTEA NOT NULL
);

ALTER TABLE queries ADD COLUMN owner BIGINT NOT NULL DEFAULT 0;
ALTER TABLE queries ADD COLUMN coordinator TEXT NOT NULL DEFAULT '';
ALTER TABLE queries ADD COLUMN epoch BIGINT NOT NULL DEFAULT 0;
ALTER TABLE queries ADD COLUMN cancel_requested BIGINT NOT NULL DEFAULT 0;

-- Of the unfinished queries that can be taken over. Part 0 is what the query began with.
CREATE TABLE journals (
    query_id BIGINT NOT NULL,
    part     BIGINT NOT NULL,
    entries  BYTEA NOT NULL,
    PRIMARY KEY (query_id, part)
);
