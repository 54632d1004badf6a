{{ config(materialized='incremental', unique_key='id') }}
SELECT id, kg FROM {{ ref('sent') }}
