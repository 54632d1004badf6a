-- The tokens that were given up by logging out and have not yet expired, separated by spaces.
ALTER TABLE users ADD COLUMN ended_tokens TEXT NOT NULL DEFAULT '';
