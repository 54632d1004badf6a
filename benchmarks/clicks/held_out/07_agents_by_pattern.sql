-- A repetitive text is folded and searched.
SELECT language, count(*) AS clicks, sum(length(url)) AS url_characters
FROM clicks
WHERE lower(user_agent) LIKE '%tablet%' OR referrer LIKE 'https://t%'
GROUP BY language;
