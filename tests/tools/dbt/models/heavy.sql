SELECT id, depot::varchar(12) AS depot FROM {{ ref('sent') }} WHERE kg > 4
