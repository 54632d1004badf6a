-- What the migration `directory` has converted. From here on `views.name` holds the id of a view's
-- query, and the directory has the view's name.
DROP TABLE grants;
ALTER TABLE views DROP COLUMN owner;
