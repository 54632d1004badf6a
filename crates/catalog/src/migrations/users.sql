CREATE TABLE users (
    id        BIGINT PRIMARY KEY,
    name      TEXT NOT NULL UNIQUE,
    verifier  TEXT, -- SCRAM-SHA-256, as PostgreSQL stores it
    admin     BIGINT NOT NULL,
    reads_all BIGINT NOT NULL,
    token_key BYTEA NOT NULL
);

-- The user 0 is PUBLIC.
CREATE TABLE grants (relation TEXT NOT NULL, user_id BIGINT NOT NULL, PRIMARY KEY (relation, user_id));

CREATE TABLE secrets (name TEXT PRIMARY KEY, value BYTEA NOT NULL);
