# g12: the shell gave its password, in the clear, to a port of its own machine

**How it showed.** A remote shell was told of another coordinator at `127.0.0.1:5434`. When its own died, it
sent its token there, and then its password.

**Cause.** Coordinators handed loopback addresses to remote clients, and the shell dropped the scheme and
spoke no TLS on loopback.

**Fix.** A remote client is given another coordinator's Flight SQL address, or else its PostgreSQL one, only
if that is not on loopback. The shell uses an address that it heard of over TLS only with TLS.

**Tests.** `test_g12_…` in `tests/bugs/test_gaps.py`.

**Cost.** None.
