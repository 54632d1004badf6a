CREATE TABLE sales AS SELECT (hash(i) % 8000)::BIGINT AS item, (hash(i) % 8000 % 7)::INT AS aisle, (hash(i, 1) % 3)::INT AS shop, i % 100 AS price,
    CASE WHEN i % 2 = 0 THEN 7 ELSE (hash(i) % 8000)::BIGINT END AS popular_item
FROM range(400000) t(i);
