-- Half of the events are of parcel 7, a tenth have no parcel, and the others are spread evenly.
CREATE TABLE events AS SELECT i AS id,
    CASE WHEN hash(i, 1) % 10 < 5 THEN 7 WHEN hash(i, 1) % 10 > 5 THEN (hash(i, 2) % 220000)::BIGINT END AS parcel,
    (i % 2)::BIGINT AS leg, (hash(i, 3) % 40000)::BIGINT AS tick,
    nullif((hash(i, 4) % 1000)::INT, 500) - 400 AS weight, 'note ' || hash(i, 5) % 977 AS note
FROM range(600000) t(i);

CREATE TABLE parcels AS SELECT nullif(i, 11) AS id, (i % 2)::BIGINT AS leg, (i % 13)::INT AS kind FROM range(200000) t(i);
