# Security: what had only been suspected

| Suspicion | Verdict |
|---|---|
| An Iceberg table's name, or a redirect, leads a request out of the allowed paths. | Both true, and fixed as g7. |
| `sslrootcert=system` and `PGSSLMODE` leave the catalog's traffic in the clear. | True, and fixed as g8. |
| An error in loading an Iceberg table names the table behind a view. | True, and fixed as g6. |
| An error of a query that runs on the coordinator is not concealed. | True, and fixed with x6. |
| The file that holds the catalog's URL is given no mode. | True. [The manual](../../docs/coordinators.md) now gives it 600. |
| Two live coordinators can share process ids. | True, and fixed as g18. |
