# f2: half an export was read as a whole table

**How it showed.** A coordinator was killed after it had moved one part. A table on the folder counted a third
of the rows.

**Cause.** Parts are moved one by one, and readers passed over the staging folder without a thought.

**Fix.** Parts beside a staging folder and no `_SUCCESS` are passed over, at any depth, so the export is
absent until it is whole. Refusing them would fail queries beside a healthy `COPY`. A listing is not of one
moment, so a local folder with parts is read twice, and in a bucket a folder with new parts that spans pages
is asked again. The writer looks before it makes a staging folder, so that it hides nobody's files, and keeps
that folder if it cannot take its parts back.

**Test.** `test_f2_…` in `tests/bugs/`.

**Cost.** One more listing for each export. One more reading of a local folder whose files are named as parts.
Up to two more listings for such a folder in a bucket, if it spans pages and was written in the last 15
minutes.

**Second try.** Five exports each of CSV and Parquet, to a disk and to a bucket, beside three readers. In the
bucket, writes were cut, lost or refused at random. Every count was of whole exports.

**Third try.** Somebody else's `_staging-x` hid files (f39).
