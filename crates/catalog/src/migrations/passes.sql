-- What a session of Flight SQL has become, for a client whose own pass may be older.
CREATE TABLE passes (
    session_id  BIGINT PRIMARY KEY,
    user_name   TEXT NOT NULL,
    carried     TEXT NOT NULL,
    -- A session that has been replaced may still be running, and has a lower one.
    version     BIGINT NOT NULL,
    recorded_at BIGINT NOT NULL
);
CREATE INDEX passes_by_user ON passes (user_name, recorded_at);
