-- The query reads a view that hides rows from its user, who is therefore not shown its counts.
ALTER TABLE queries ADD COLUMN concealed BIGINT NOT NULL DEFAULT 0;
