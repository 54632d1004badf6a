-- Each rising counter, as it was before the first write to one run of a PostgreSQL server.
CREATE TABLE server_runs (run BIGINT, counter TEXT, began_at BIGINT NOT NULL, PRIMARY KEY (run, counter));
