# g27: an Iceberg table had the rows of an earlier file of the same name

**How it showed.** A job wrote a file and registered it. Its second run corrected the values, and registered a file of the same name and size. The sum stayed
the old one, even after the table had been made anew.

**Found by** a tester of the clients and connectors.

**Cause.** A manifest has neither a file's time nor its tag, so all caches knew such a file by its name and size.

**Fix.** A file's identity has the table's UUID and the sequence number of the commit that added it.

**Test.** `test_g27_…` in `tests/bugs/test_files.py`.

**Cost.** Protocol: a file has one more number. Version 1 of the format has no sequence numbers, so there each commit has all footers read again. This was not timed.

**Second try,** by a tester. A file of the same name and size registered again 20 times (formats 1 and 2, S3 and local, in one commit or two, after ANALYZE and a restart). It held.
