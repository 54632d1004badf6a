-- Both sides are aggregates, and both are kept.
SELECT count(*) AS tracks, count(n.plays) AS now, count(o.plays) AS earlier
FROM (SELECT track_id, count(*) AS plays FROM plays WHERE country = 'AC' GROUP BY track_id) n
FULL JOIN (SELECT track_id, count(*) AS plays FROM old_plays GROUP BY track_id) o
  ON o.track_id = n.track_id;
