# g8: a catalog that should be verified was used in the clear

**How it showed.** `sslrootcert=system`, or `PGSSLMODE=verify-full`, connected to a server with no TLS.

**Cause.** The mode stayed at `prefer` unless the URL had `sslmode`, and no variable but `PGPASSWORD` was
read.

**Fix.** `sslrootcert=system` means `verify-full`, and is refused with a mode that allows plaintext.
`PGSSLMODE`, `PGSSLROOTCERT`, `PGREQUIRESSL` and `PGCHANNELBINDING` are obeyed where the URL is silent.

**Tests.** `test_g8_…` in `tests/bugs/test_gaps.py`, and `g8_…` in `catalog/src/database/address.rs`.

**Cost.** A coordinator that has these variables set, and a server without TLS, no longer connects.

**Second try.** Of 13 more options and variables, `%73slmode=require` was not known by its encoded name, and the connection
was in the clear. Names are now decoded. `PGREQUIREAUTH` and `PGSSLNEGOTIATION`, of later versions of `psql`, are not read.
