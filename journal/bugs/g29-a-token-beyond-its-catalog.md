# g29: an Iceberg token went beyond its catalog

**How it showed.** A catalog at `/api` answered with the prefix `"../../api "`, and the token went to `/api%20/`. And every allowed catalog was shown the one token.

**Cause.** [g26](g26-a-catalogs-configuration-leads-the-token-out.md) judged an address that it had put together itself. The parser trims a trailing space from that one, and not from the middle of the real one.

**Fix.** Each request is judged by its final URL, at the moment that the token is added, and so is each redirect. A path that climbs once it is decoded is refused. The token belongs to the only allowed
catalog, or to the addresses in `PIVOTWELL_ICEBERG_CATALOG`.

**Tests.** `tests/bugs/test_iceberg_login.py`.

**Cost.** A cluster that allows several addresses must set that variable. To default to the first would have kept more of them running, and shown some tokens to the wrong server.

**Second try.** By reading only: the first request, each later one and each redirect are judged by their final URL. No way out was found.
