-- Several short texts make some thousands of groups.
SELECT platform, browser, device, count(*) AS clicks, avg(lookup_ms + connect_ms) AS network_ms, max(screen_width) AS widest
FROM clicks
GROUP BY platform, browser, device;
