-- What queries have found of each table. A row may outlive its table for a while.
CREATE TABLE table_counts (
    table_id      BIGINT PRIMARY KEY,
    counted_rows  BIGINT,
    -- What the catalog said at that time.
    believed_rows BIGINT,
    counted_at    BIGINT,
    query_id      BIGINT,
    -- NULL: as the coordinators are told.
    auto_analyze  BIGINT,
    -- When an automatic ANALYZE last began.
    healed_at     BIGINT
);
