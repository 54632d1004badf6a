-- The id of the query's user, or 0 if they had no account. A name can be used again, and an id cannot.
ALTER TABLE queries ADD COLUMN account BIGINT;

-- A query from before has none. It belongs to whoever had its user's name when this script ran.
CREATE TABLE first_accounts (
    name TEXT PRIMARY KEY,
    id   BIGINT NOT NULL
);

INSERT INTO first_accounts SELECT name, id FROM users;
