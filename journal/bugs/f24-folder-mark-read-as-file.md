# f24: the mark of a folder named like a file failed its table

**How it showed.** The empty key `march.parquet/` gave `XX001`.

**Cause.** `object_store` drops a key's last slash.

**Fix.** An empty object counts only if a look finds it under that key.

**Test.** `test_f24_…` in `tests/bugs/`.

**Cost.** One request for each empty object that is named as data.

**Second try.** Marks named `m.csv/` and `x.bak/` were passed over. A key that ends in a slash and has content fails
the query with `58P01`.
