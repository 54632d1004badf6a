# g7: an Iceberg table's name led the token out of `--allow-path`

**How it showed.** The name `%2e%2e/%2e%2e/%2e%2e/admin/secret?x=.t` sent `GET /admin/secret`. A redirect was
followed anywhere.

**Cause.** The Iceberg crate puts the parts of a name into its URLs as they are, and its HTTP client follows
every redirect.

**Fix.** Each part is encoded, and one that is empty, `.` or `..` is refused. A redirect is followed only to
an allowed address.

**Tests.** `test_g7_…` in `tests/bugs/test_gaps.py`.

**Cost.** A catalog that redirects needs an `--allow-path` for where it leads.

**Second try.** It found [g26](g26-a-catalogs-configuration-leads-the-token-out.md).
