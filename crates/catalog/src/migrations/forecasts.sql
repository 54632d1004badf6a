-- The latest PARK QUERY or RESUME QUERY: how many there have been, and the code of its kind.
ALTER TABLE queries ADD COLUMN directives BIGINT NOT NULL DEFAULT 0;
ALTER TABLE queries ADD COLUMN directive BIGINT NOT NULL DEFAULT 0;
-- The group on whose share of the cluster the query ran.
ALTER TABLE queries ADD COLUMN group_name TEXT;

CREATE TABLE query_warnings (
    query_id BIGINT NOT NULL,
    position BIGINT NOT NULL,
    kind     TEXT NOT NULL,
    message  TEXT NOT NULL,
    PRIMARY KEY (query_id, position)
);
