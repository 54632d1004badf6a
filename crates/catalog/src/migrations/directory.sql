-- Schemas, relations, owners and grants. See directory/store.rs.
CREATE TABLE directory (kind TEXT NOT NULL, id BIGINT NOT NULL, record TEXT NOT NULL, PRIMARY KEY (kind, id));

CREATE TABLE audit (
    id          BIGINT PRIMARY KEY,
    occurred_at BIGINT NOT NULL,
    user_name   TEXT NOT NULL,
    account     BIGINT,
    action      TEXT NOT NULL,
    object      TEXT,
    detail      TEXT
);

ALTER TABLE users ADD COLUMN can_log_in BIGINT NOT NULL DEFAULT 1;
