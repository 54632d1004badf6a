-- Set operations of three large inputs.
SELECT count(*) AS users
FROM (SELECT user_id FROM plays WHERE device = 'car'
      INTERSECT SELECT user_id FROM old_plays
      EXCEPT SELECT user_id FROM follows WHERE artist_id = 0) kept;
