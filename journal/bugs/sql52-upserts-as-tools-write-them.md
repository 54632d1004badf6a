# sql52: upserts as tools write them were refused

| Form | Cause | Fix |
|---|---|---|
| `SET n = yard.stock.n + 1` | The target got an alias, which hid its schema. | It has one only if one is written. |
| `WHERE stock IS DISTINCT FROM excluded`, also with `.*` | A table's name is no value. | A comparison of the two rows is spelled out. Other uses stay refused. |
| `ON CONFLICT (item) WHERE n > 0` | The parser lacks it. | It travels as a marked assignment. Its names, rights and parameters are checked, and it is not computed. |
| `MERGE … USING a JOIN b ON … ON …` | The parser takes one item. | The join gets brackets. |

**Test.** `test_a_statement_does_what_it_does_in_postgresql`.
