# p34: an export that the history called failed was published

**Showed.** A coordinator was cut off from the catalog for 10 s under a `COPY … TO`. Another marked the query `failed`.
The first then published the file, and told its client that all was well.

**Cause.** An export asked the catalog nothing between its last page and its end.

**Fix.** It writes to its row just before it publishes, and gives up if that is refused.

A store and the catalog cannot commit together, so the coordinator can still be given up in the very moment of publishing.
It then sets the row to `finished` before it tells its client.

**Tests.** `test_p34_…`. **Cost.** One commit in the catalog for each export. In that one case a row says `failed` for as long
as its coordinator is silent.

**Second try.** A coordinator that was paused in the sync of its file left `failed` in the history, and told its client that all
was well. That is the second part of the fix.

**The remainder.** While the coordinator was silent, and for good if it died, that row said 57P01, which means that nothing was published.
The write before publishing now marks the row. Whoever gives a marked export up records 08007, and says that it may have been published. That costs no further commit.
