-- PostgreSQL's timeline when the part was saved, if a failover could lose commits then. Else NULL.
ALTER TABLE journals ADD COLUMN timeline BIGINT;
