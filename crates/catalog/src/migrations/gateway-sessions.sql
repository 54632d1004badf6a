-- The last commit of each session behind a gateway, for the coordinator that goes on with the session.
CREATE TABLE gateway_sessions (
    session_id    BIGINT PRIMARY KEY,
    -- Rises when the session moves. A coordinator with a lower one cannot commit.
    generation    BIGINT NOT NULL,
    coordinator   BIGINT NOT NULL,
    commit_number BIGINT NOT NULL,
    outcome       TEXT NOT NULL,
    recorded_at   BIGINT NOT NULL
);
