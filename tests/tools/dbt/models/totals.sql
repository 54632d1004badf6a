{{ config(materialized='materialized_view', indexes=[{'columns': ['depot'], 'unique': true}]) }}
SELECT depot, count(*) AS parcels FROM {{ ref('parcels') }} GROUP BY 1
