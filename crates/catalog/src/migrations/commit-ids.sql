-- The latest transactions that have advanced a counter, each with a random id.
CREATE TABLE commits (number BIGINT PRIMARY KEY, id BIGINT NOT NULL);

DROP TABLE server_runs;
