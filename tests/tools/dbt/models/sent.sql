SELECT id, depot, kg * {{ var('factor') }} AS kg, sent_on, {{ dbt.dateadd('day', 3, 'sent_on') }} AS due
FROM {{ ref('parcels') }}
WHERE id <= {{ var('last') }}
