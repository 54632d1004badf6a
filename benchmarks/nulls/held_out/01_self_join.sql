-- Four stays in five have no earlier one.
SELECT s.nights, count(*) AS stays, count(earlier.stay_id) AS returns, sum(s.price - earlier.price) AS change
FROM stays s
LEFT JOIN stays earlier ON earlier.stay_id = s.previous_stay_id
GROUP BY s.nights;
