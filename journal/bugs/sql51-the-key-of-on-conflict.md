# sql51: `ON CONFLICT (key) DO NOTHING` needed no right to read the key

**How it showed.** A user with only `INSERT` could tell by the count whether a value exists.

**Cause.** Rights come from binding the statement's query, and only that of `DO UPDATE` reads the key.

**Fix.** A key that is named, by its columns or as a constraint, needs `SELECT`, as in PostgreSQL. A plain insert's 23505 still tells as much, in both.

**Test.** `test_a_change_needs_each_of_its_rights_and_no_other`.

**Cost.** None.
