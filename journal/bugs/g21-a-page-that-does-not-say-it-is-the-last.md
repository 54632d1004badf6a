# g21: a listing page with neither `IsTruncated` nor a token counted as the last

**How it showed.** With both taken out of pages of two keys, a table of five files had two, with no error. A first page
that came in place of the second counted its files twice, and an empty page of another folder ended the listing.

**Cause.** Such a page is also what a plain store sends for a whole listing. Nothing tied a page to its token.

**Fix.** `storage/answers.rs` gives such a page a token of its own, and `Object::page` turns that into a request for the
keys after the last. So a listing ends only where the store says so, or at an empty page. Every listing now goes through
`Object::page`. A page that repeats another token, or an empty one that repeats another prefix, is asked for again, and no
key counts twice.

**Test.** `test_g21_…` in `tests/bugs/test_gaps.py`.

**Cost.** One more request for each listing, at a store that leaves `IsTruncated` out.

**Tried before.** Requiring `IsTruncated`, which bars such stores.

**Second try.** 87 queries, loads and exports ran on pages of one to three keys, with their marks taken out in three ways,
and with errors and other documents under status 200. All were exact.
