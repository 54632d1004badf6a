# t7: four tests could not run with the catalog in PostgreSQL

**How it showed.** They failed under `PIVOTWELL_TEST_CATALOG=postgres`, so no cluster test restored or swapped such a catalog.

**Cause.** Three named `catalog.db`. One entered its cluster twice, and the first exit had closed the server. And `test_links.py` fixed
ports from the range that a scratch server draws from.

**Fix.** The harness sets a catalog of either kind aside, and puts it back. The fourth test stops and starts its cluster, and the ports lie above that range.

**Test.** `test_a_wrong_catalog_serves_nothing_and_deletes_nothing`, `test_a_backup_is_restored_and_what_came_after_it_is_set_aside` and
`test_the_history_is_pruned_to_what_the_configuration_says`, with that variable set.

**Cost.** None.
