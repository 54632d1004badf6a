# f18: a time outside the day was shown without its sign

**How it showed.** Minus five seconds was `00:00:05`.

**Cause.** Nothing checked a time's range.

**Fix.** Such a value is error `22008`. Declared as `INTERVAL`, the column is read as it was meant.

**Test.** `test_f18_…` in `tests/bugs/`.

**Cost.** A pass over each column of times.

**Second try.** Milliseconds and lists were refused too. A list could not be declared as `INTERVAL[]`, and now can.
