-- Skewed texts of up to 60 characters find a dimension, whose optional key finds another.
SELECT g.kind, p.category, count(*) AS visits, sum(v.dwell_ms) AS dwell_ms
FROM visits v
JOIN pages g ON g.path = v.path
LEFT JOIN products p ON p.sku = g.sku
GROUP BY g.kind, p.category;
