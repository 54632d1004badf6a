-- A row for each visitor, and then a count of how far they came.
SELECT count(*) AS visitors, count(basket) AS with_a_basket, count(*) FILTER (WHERE purchase > basket) AS bought_later
FROM (
  SELECT visitor_id, min(CASE WHEN event = 'basket' THEN clicked_at END) AS basket,
         max(CASE WHEN event = 'purchase' THEN clicked_at END) AS purchase
  FROM clicks
  GROUP BY visitor_id
) visitors;
