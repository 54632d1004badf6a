-- One pass must count three columns' values.
SELECT medium, count(DISTINCT member_id) AS members, count(DISTINCT city_id) AS cities, count(DISTINCT campaign) AS campaigns
FROM clicks
GROUP BY medium;
