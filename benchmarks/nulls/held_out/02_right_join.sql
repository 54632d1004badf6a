-- Over half of the kept side has a NULL key, and a further join follows.
SELECT h.brand, r.source, count(*) AS reviews, sum(r.stars) AS stars
FROM stays s
RIGHT JOIN reviews r ON r.stay_id = s.stay_id
LEFT JOIN hotels h ON h.hotel_id = s.hotel_id
GROUP BY h.brand, r.source;
