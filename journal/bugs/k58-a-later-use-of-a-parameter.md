# k58: a later use of a parameter did not have the type of its first

**How it showed.** `at >= $1 AND at < $1 + interval '1 day'` in a select list failed with 42804, unless the client stated a type. So did other
uses that make no sense without one, such as `unnest($1)`. In `at >= $1 AND $2 > $1`, the second parameter was a text.

**Cause.** All uses were typed at once, each by itself. One that the planner refused cost every parameter its type.

**Fix.** If the query cannot be planned, it is planned with NULL for each expression that has only later uses. Once a repeated
parameter has a type it is bound, and the others are typed again, in up to four rounds.

**Test.** `test_k58_…` in `tests/bugs/test_parameters.py`.

**Cost.** A statement that repeats a parameter, and leaves another without a type, is planned more often.

**Second try.** 259 cases for k56 to k60 were held against PostgreSQL, and none had a wrong answer.
