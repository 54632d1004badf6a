# f35: bounds that contradict themselves still ruled out rows in three places

**How it showed.** Filters lost rows if the index of pages had its least above its most, or NaN for both. So they did if
an Iceberg manifest had such bounds, which `add_files` copies from a footer. And beside an inverted row group, the false
bounds of another were believed.

**Cause.** f13 looked only at the bounds of one chunk at a time.

**Fix.** Such an index rules out no page. One absurd chunk discredits its column in the whole file. One inverted file in a
manifest hides all of that manifest's bounds from the `iceberg` crate.

**Test.** `test_f35_…` in `tests/bugs/test_files.py`. `tests/fuzz/bounds.py` found the first.

**Cost.** Such files skip less. See c29 for the manifests.

**Second try.** 39,753 random filters on 398 tables, forged in twelve ways, gave the right rows.
