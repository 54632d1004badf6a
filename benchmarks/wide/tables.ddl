-- A job board, whose rows have dozens of columns and texts of up to some kilobytes. Some queries
-- need the wide columns of few rows, and others of all.
SET VARIABLE sentences = (
    SELECT list(array_to_string([word(zipf(i * 16 + j, 1, 30000)) FOR j IN range(5 + even(i, 2, 10))], ' ') || '.' ORDER BY i)
    FROM range(50000) t(i));
CREATE MACRO prose(i, salt, most) AS array_to_string(
    [getvariable('sentences')[1 + even(i * 64 + j, salt, 50000)] FOR j IN range(1 + zipf(i, salt + 100, most))], ' ');
CREATE MACRO score(i, salt) AS leaning(i, salt, 1000)::INT;

CREATE TABLE employers AS
SELECT i AS employer_id, word(i) || ' ltd' AS name, 'industry ' || leaning(i, 3, 40) AS industry,
       country(leaning(i, 4, 60)) AS country, prose(i, 5, 60) AS profile
FROM numbers(8000);
CREATE TABLE postings AS
SELECT i AS posting_id, zipf(i, 6, size(8000)) AS employer_id, word(zipf(i, 7, 2000)) || ' ' || word(zipf(i, 8, 90)) AS title,
       DATE '2023-01-01' + (i * 1000 // size(100000))::INT AS posted_on, 'town ' || word(zipf(i, 9, 5000)) AS town,
       one_of(i, 10, ['permanent', 'fixed term', 'freelance', 'internship']) AS contract, unit(i, 11) < 0.2 AS is_remote,
       20000 + money(i, 12, 150000) AS salary, money(i, 13, 20000) AS bonus, (20 + even(i, 14, 15))::INT AS holidays,
       'https://jobs.example/' || token(i, 15) AS link, prose(i, 16, 40) AS description, prose(i, 17, 12) AS requirements
FROM numbers(100000);
CREATE TABLE candidates AS
SELECT scattered(i, size(150000)) AS candidate_id, word(zipf(i, 18, 3000)) || ' ' || word(leaning(i, 19, 90000)) AS name,
       token(i, 20)[:10] || '@post.example' AS email, '+' || digits(even(i, 21, 99999999999), 11) AS phone,
       even(i, 22, 300) || ' ' || word(even(i, 23, 40000)) || ' street' AS address, 'town ' || word(zipf(i, 24, 5000)) AS town,
       country(leaning(i, 25, 60)) AS country, DATE '1960-01-01' + even(i, 26, 16000)::INT AS born_on,
       one_of(i, 27, ['bachelor', 'school', 'master', 'trade', 'doctor']) AS degree, leaning(i, 28, 35)::INT AS years_worked,
       15000 + money(i, 29, 150000) AS wanted_salary, prose(i, 30, 2) AS headline, prose(i, 31, 40) AS resume
FROM numbers(150000);
CREATE TABLE applications AS
SELECT i AS application_id, scattered(leaning(i, 32, size(100000)), size(100000)) AS posting_id,
       leaning(i, 33, size(150000)) AS candidate_id,
       TIMESTAMP '2023-01-01' + to_seconds(i * 86400000 // size(500000)) AS sent_at,
       one_of(i, 34, ['rejected', 'unread', 'read', 'withdrawn', 'shortlisted', 'hired']) AS status,
       one_of(i, 35, ['search', 'alert', 'agency', 'referral']) AS source, money(i, 36, 180000) AS asked_salary,
       score(i, 37) AS skills, score(i, 38) AS experience, score(i, 39) AS schooling, score(i, 40) AS languages,
       score(i, 41) AS distance, score(i, 42) AS tenure, score(i, 43) AS writing, score(i, 44) AS reasoning,
       score(i, 45) AS arithmetic, score(i, 46) AS teamwork, score(i, 47) AS referees, score(i, 48) AS notice,
       unit(i, 49) AS fit, unit(i, 50) AS risk, even(i, 51, 9000000) AS attachment_bytes,
       token(i, 52) AS attachment, prose(i, 53, 12) AS letter
FROM numbers(500000);
CREATE TABLE interviews AS
SELECT i AS interview_id, leaning(i, 54, size(500000)) AS application_id, (1 + zipf(i, 55, 5))::INT AS round,
       one_of(i, 56, ['no', 'maybe', 'yes', 'absent']) AS verdict, prose(i, 57, 6) AS notes
FROM numbers(150000);
