-- One wide table of page views, in the order of time. A few sites, pages and visitors have most
-- of them, and what belongs to a visitor or to a page repeats with it.
CREATE MACRO site(n) AS word(n) || '.example';
CREATE MACRO page_path(n) AS '/' || word(zipf(n, 1, 40)) || '/' || word(zipf(n, 2, 3000)) || '/' || word(n) || '-' || token(n, 3)[:8];
CREATE MACRO phrase(n) AS word(zipf(n, 4, 20000)) || ' ' || word(leaning(n, 5, 20000)) || ' ' || word(n % 700);

CREATE TABLE clicks AS
SELECT i AS click_id, TIMESTAMP '2026-03-01' + to_seconds(i * 7776000 // size(2000000)) AS clicked_at,
       clicked_at::DATE AS clicked_on, (hash(visitor, seed()) >> 1)::BIGINT AS visitor_id,
       (hash(visitor, i * 2160 // size(2000000)) >> 1)::BIGINT AS session_id,
       null_for(0.7, visitor, 6, visitor * 3) AS member_id, zipf(page, 7, 5000)::INT AS site_id,
       'https://' || site(site_id) || page_path(page)
           || CASE WHEN unit(i, 8) < 0.15 THEN '?from=' || token(i, 9)[:12] ELSE '' END AS url,
       phrase(page) || ' | ' || word(site_id) AS title,
       null_for(0.35, i, 10, 'https://' || site(zipf(i, 11, 20000)) || page_path(zipf(i, 12, size(100000)))) AS referrer,
       CASE WHEN unit(i, 13) < 0.12 THEN phrase(zipf(i, 14, size(200000))) ELSE '' END AS search_terms,
       one_of(i, 15, ['view', 'scroll', 'link', 'play', 'basket', 'signup', 'purchase']) AS event,
       null_for(0.8, i, 16, 'campaign ' || word(zipf(i, 17, 800))) AS campaign,
       one_of(i, 18, ['direct', 'search', 'social', 'mail', 'advert']) AS medium,
       country(zipf(visitor, 19, 200)) AS country, zipf(visitor, 20, 30000)::INT AS city_id,
       lower(country(zipf(visitor, 21, 60))) AS language, even(visitor, 22, 4294967296) AS address,
       one_of(visitor, 23, ['phone', 'desktop', 'tablet', 'television']) AS device,
       'browser ' || word(zipf(visitor, 24, 25)) AS browser, (140 - zipf(visitor, 25, 60))::SMALLINT AS browser_version,
       'system ' || word(zipf(visitor, 26, 12)) AS platform,
       'Agent/5.0 (' || platform || '; ' || device || '; ' || language || ') ' || browser || '/' || browser_version AS user_agent,
       (320 + 40 * zipf(visitor, 27, 90))::INT AS screen_width, (480 + 24 * zipf(visitor, 28, 70))::SMALLINT AS screen_height,
       unit(visitor, 29) < 0.06 AS is_robot, unit(i, 30) < 0.25 AS is_entry,
       (CASE WHEN unit(i, 31) < 0.96 THEN 200 ELSE one_of(i, 32, [304, 404, 302, 500, 503]) END)::SMALLINT AS status,
       zipf(i, 33, 400)::INT AS lookup_ms, (5 + zipf(i, 34, 900))::INT AS connect_ms, (40 + leaning(i, 35, 12000))::INT AS load_ms,
       zipf(i, 36, 3600)::INT AS dwell_seconds, even(i, 37, 101)::SMALLINT AS scrolled_percent,
       2000 + leaning(page, 38, 4000000) AS page_bytes, null_for(0.9, i, 39, even(i, 40, 8)::SMALLINT) AS experiment,
       CASE WHEN event = 'purchase' THEN money(i, 41, 900) END AS revenue
FROM (SELECT i, leaning(i, 42, size(400000)) AS visitor, zipf(i, 43, size(300000)) AS page FROM numbers(2000000));
