-- JSON: the columns that the view's tables had when it was made.
ALTER TABLE views ADD COLUMN reads TEXT NOT NULL DEFAULT '{}';
