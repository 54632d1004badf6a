-- The texts are long, and alike at their start.
SELECT firmware, count(DISTINCT topic) AS topics
FROM messages
GROUP BY firmware;
