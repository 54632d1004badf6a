-- Set while a query's effect is open. For a write whose transaction has yet to commit, it is its
-- coordinator's epoch. For an export that is about to be published, it is 0.
ALTER TABLE queries ADD COLUMN unsettled BIGINT;
CREATE INDEX unsettled_queries ON queries (unsettled) WHERE unsettled IS NOT NULL;
