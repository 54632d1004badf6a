{{ config(materialized='table', unlogged=true, indexes=[{'columns': ['depot']}], grants={'select': ['public']}) }}
SELECT depot, count(*) AS parcels, sum(kg) AS kg FROM {{ ref('sent') }} GROUP BY 1
