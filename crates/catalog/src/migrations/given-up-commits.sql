-- The commits that the catalog has seen and gone on without: those of each epoch, up to a revision.
CREATE TABLE given_up_commits (
    epoch    BIGINT PRIMARY KEY,
    revision BIGINT NOT NULL
);

-- One row: the revision at which an administrator's word last stood in for a quorum.
CREATE TABLE last_forced (
    revision BIGINT NOT NULL
);
-- Any earlier commit may have been such a one.
INSERT INTO last_forced SELECT coalesce(max(committed), 0) FROM epochs;
