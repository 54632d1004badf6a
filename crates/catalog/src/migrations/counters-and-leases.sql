CREATE TABLE counters (name TEXT PRIMARY KEY, value BIGINT NOT NULL);

-- Here and everywhere, times are microseconds since 1970, in UTC.
CREATE TABLE leases (job TEXT PRIMARY KEY, holder TEXT NOT NULL, expires_at BIGINT NOT NULL);
