-- The optional side is itself an outer join, and the kept side is the smaller one.
SELECT v.offer, count(*) AS pairs, count(used.stay_id) AS stays, sum(used.stars) AS stars
FROM vouchers v
LEFT JOIN (
  SELECT s.voucher, s.stay_id, r.stars FROM stays s LEFT JOIN reviews r ON r.stay_id = s.stay_id
) used ON used.voucher = v.voucher
GROUP BY v.offer;
