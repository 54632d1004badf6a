{% snapshot history %}
{{ config(unique_key='id', strategy='check', check_cols=['kg']) }}
SELECT id, kg FROM {{ ref('sent') }}
{% endsnapshot %}
