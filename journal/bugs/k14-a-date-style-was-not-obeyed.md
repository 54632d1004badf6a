# k14: `DateStyle = 'ISO, YMD'` was accepted and not obeyed

**How it showed.** `'01-02-03'` was still read as a day of 2003.

**Cause.** It was listed as a spelling of `ISO, MDY`.

**Fix.** It is refused, as every other order is.

**Test.** `test_k14_…` in `tests/bugs/test_clients.py`.

**Cost.** A client that sets it now gets an error.

**Second try.** Fifteen settings were given by `SET`, by `set_config` and at login, `DateStyle` in twelve spellings.
Each that was accepted had PostgreSQL's effect.
