-- Coordinators take ids in blocks, so only the time says which queries are the latest.
CREATE INDEX queries_by_time ON queries (submitted_at);
CREATE INDEX queries_by_user ON queries (user_name, submitted_at);

CREATE TABLE pictures (
    query_id BIGINT PRIMARY KEY,
    notable  BIGINT NOT NULL,
    saved_at BIGINT NOT NULL,
    json     BYTEA NOT NULL -- compressed with Zstandard
);

CREATE INDEX pictures_by_time ON pictures (notable, saved_at);
