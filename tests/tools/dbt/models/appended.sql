{{ config(materialized='incremental') }}
SELECT id, kg FROM {{ ref('sent') }}
{% if is_incremental() %} WHERE id > (SELECT max(id) FROM {{ this }}) {% endif %}
