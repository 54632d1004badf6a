# p42: an adopted query with an empty answer is called finished, though no client has come

**How it showed.** In the promise check, `coordinators` with seed 13 on `a12c702`. A Flight SQL driver's coordinator was paused for 5 s, and
another adopted its query, whose answer has no row. The history says `finished`, and the driver got 55006 from the first.

**Cause.** `adopt` in `session/resume.rs` computes until a row waits to be confirmed. With no row it comes to the end, and records that.
A client that comes afterwards is told that there is no rest, in an answer with no columns.

So was one whose first coordinator had recorded the end of its empty answer before it was fetched, and had then died.

**Fix.** An adopted query never finishes without its client. An empty answer that can be taken over waits for its reader, as any other does.

**Tests.** `test_p42_…` in `tests/bugs/test_history.py`.

**Cost.** With several coordinators, an empty answer that nobody fetches ends as cancelled after 15 s, like one that has rows.

**Second try.** Six kinds of empty answer, among them `LIMIT 0` and an empty table, were fetched from another coordinator after a kill or a pause of the
first, at once and after adoption, computed or not. All 48 had their column, and the shell printed its header each time.

**Review.** The test first asked for exactly one takeover, but the client's coming is a second. It is as strict without that.
