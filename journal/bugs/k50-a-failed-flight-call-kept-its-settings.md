# k50: a Flight SQL call that failed kept its settings

**How it showed.** `SET TIME ZONE …; SELECT 1 / 0` failed, and the zone stayed. Over PostgreSQL's protocol it does not.

**Cause.** A call that writes nothing concludes before its rows are read, so that they can stream.

**Fix.** Its settings are provisional until the session's next call, which takes them back if the query has failed by
then.

**Tests.** `test_k50_…` in `tests/bugs/test_drivers.py`.

**Cost.** A client that sends another call before it has read the answer keeps the settings.

**Second try.** The zone went back after an early and a late error, also with `set_config` and beside a write.
