{{ config(materialized='incremental', unique_key='id') }}
SELECT id, repeat('x', {{ var('last') }})::varchar({{ var('last') }}) AS code FROM {{ ref('sent') }}
