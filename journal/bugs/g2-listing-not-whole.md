# g2: a listing that was not whole made a table smaller

**How it showed.** An error under status 200, or a truncated page with no token, ended a listing early. Five
files counted as two, and a full folder as empty.

**Cause.** `object_store` takes any document for an empty last page.

**Fix.** `storage/answers.rs` takes only a `ListBucketResult` whose keys are those that were asked for, and
which has a token if it is truncated. Anything else is asked for again, and then fails with `58030`.

**Test.** `test_g2_…` in `tests/bugs/`.

**Cost.** Each page is parsed twice. A store that knows only the first version of listing now fails on a table
of more than a page.

**Left.** Requiring `IsTruncated` was tried, and dropped: a plain store such as `harness/folder_store.py`
leaves it out. g21 follows up a page with neither it nor a token.

**Second try.** Pages of 1 to 7 keys, with answers that were emptied, halved, swapped or robbed of their token
at random, and folders with spaces, `&`, `%` and `#` in their names. No count was wrong. A token of only a
space is sent on, and the store's refusal fails the query.
