{{ config(materialized='materialized_view') }}
SELECT sum(kg) AS kg FROM {{ ref('by_depot') }}
