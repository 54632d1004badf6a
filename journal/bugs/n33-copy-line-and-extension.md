# n33: `COPY` named no line for a bad date, and an extension did not tell the format

**How it showed.** `15/03/2026` into a `date` gave only the value. `COPY` from `a.tsv` gave 0A000, and `CREATE EXTERNAL TABLE` without `STORED AS` 42601.

**Found by** a review of other systems' bug reports.

**Cause.** The reader of CSV knows the lines, but left times, UUIDs, JSON and arrays as text for the session's cast. Lengths and `NOT NULL` were checked later too.
DataFusion's parser insists on `STORED AS`.

**Fix.** The reader tries the cast, and still hands on the text (`Rules::stays_text`). So what is stored is as before, in any time zone. It also checks lengths and `NOT NULL`.
A statement without `STORED AS` is given a mark, and `Options::format_by_extension` serves it and `COPY`. `.tsv` means CSV with tabs.

**Cost.** A load of CSV casts such values twice. It was not timed.

**Tests.** `test_n33_…` in `tests/lake/test_csv.py` and `tests/bugs/test_harmless_input.py`.

**Second try.** It held.
