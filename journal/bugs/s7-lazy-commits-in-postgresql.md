# s7: a server with `synchronous_commit = off` lost confirmed writes

**How it showed.** A confirmed row was gone after a crash of the catalog's server.

**Cause.** Our sessions took the server's setting.

**Fix.** Each session turns `off` into `on`, and pins any other value, so that a later reload cannot weaken
it.

**Test.** `test_s7_…` in `tests/bugs/test_storage.py`.

**Cost.** On such a server, commits now wait for its disk.

**Second try.** The setting was turned off for the database while the cluster ran, and the server crashed after
each of two commits. Both rows stayed.
No row was lost in a crash with the setting made for the database, for the role, in the URL, or by a reload.
