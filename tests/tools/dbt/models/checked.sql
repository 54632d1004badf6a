{{ config(materialized='table', contract={'enforced': true}) }}
SELECT id, depot::varchar(9) AS depot FROM {{ ref('sent') }}
