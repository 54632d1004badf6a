{{ config(materialized='incremental', unique_key='id', incremental_strategy='merge') }}
SELECT id, kg FROM {{ ref('sent') }}
