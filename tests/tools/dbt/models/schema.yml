version: 2
models:
  - name: by_depot
    description: One row for each depot.
    columns:
      - name: depot
        description: The depot's name.
        data_tests:
          - unique
          - not_null
          - relationships:
              arguments: { to: "ref('parcels')", field: depot }
  - name: checked
    columns:
      - name: id
        data_type: integer
        constraints: [{ type: primary_key }, { type: check, expression: id > 0 }]
      - name: depot
        data_type: varchar(9)
