# p34: an export that the history called failed was published

**Showed.** A coordinator was cut off from the catalog for 10 s under a `COPY … TO`. Another marked the query `failed`.
The first then published the file, and told its client that all was well.

**Cause.** An export asked the catalog nothing between its last page and its end.

**Fix.** It writes to its row just before it publishes, and gives up if that is refused.

**Test.** `test_p34_…`. **Cost.** One commit in the catalog for each export.

**Left.** A store and the catalog cannot commit together. If the coordinator is given up in the very moment of publishing,
the file is whole and the client is told so, but the row says `failed`.
