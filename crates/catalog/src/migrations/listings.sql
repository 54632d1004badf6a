-- Large lists of external files, which journals name by their digest. Part 0 is saved last.
CREATE TABLE listings (
    digest TEXT NOT NULL,
    part   BIGINT NOT NULL,
    files  BYTEA NOT NULL,
    PRIMARY KEY (digest, part)
);

-- For each listing: the queries that need it, or else the last that did.
CREATE TABLE listing_uses (
    digest   TEXT NOT NULL,
    query_id BIGINT NOT NULL,
    PRIMARY KEY (digest, query_id)
);
