# p40: a write at another coordinator failed right after `ACCEPT CATALOG`

**How it showed.** In a second try at p21. The `INSERT` gave 40001, "its coordinator was silent for too long".

**Cause.** An acceptance closes the epochs of all other coordinators. They believed the catalog as soon as a round had seen
it, but opened a new epoch only with their next report, up to a second later.

**Fix.** A coordinator that finds its epoch closed opens another before it stops refusing.

**Test.** `test_p40_…` in `tests/bugs/test_recovery.py`. **Cost.** None.
