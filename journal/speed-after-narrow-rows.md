# What narrow rows, late columns and the new scan gain together

`3936fd77` (old) against `ae53d7f5` (new): release builds on a quiet 32-core AMD EPYC at 2.45 GHz, at scale 10, on four workers of three cores.
Old and new took turns at each query.

    scripts/python -m benchmarks.compare SUITE --scale 10 --engines stored duckdb hyper --baseline OLD --repeats 3 --limit 20
    scripts/python -m benchmarks.peak --seeds 1 --length 0.25                  # new only
    PIVOTWELL=PROGRAM scripts/python -m benchmarks.roofline --scale 10 --repeats 3   # new, then old: not in turns

Seconds: median of three whole repeats (best, worst); processor seconds.

| Suite | New | Old | DuckDB | Hyper |
|---|---|---|---|---|
| tpch | 4.35 (4.27, 5.00); 34.06 | 5.33 (5.33, 6.43); 48.14 | 2.98 (2.92, 3.39); 27.56 | 3.74 (3.71, 4.34); 39.26 |
| freight | 5.43 (5.24, 5.46); 43.67 | 5.48 (5.27, 5.50); 45.77 | 9.13 (9.03, 9.21); 38.47 | 4.74 (4.45, 4.79); 42.48 |
| keys | 4.64 (4.35, 4.66); 46.39 | 6.63 (6.58, 6.67); 67.31 | 4.62 (4.61, 4.76); 50.19 | 5.29 (5.14, 6.31); 57.70 |
| nulls | 2.71 (2.47, 2.77); 24.73 | 3.98 (3.85, 4.19); 37.52 | 2.64 (2.44, 2.67); 27.16 | 4.21 (4.09, 4.28); 41.12 |
| wide | 1.70 (1.66, 1.78); 16.30 | 7.01 (6.91, 7.56); 76.11 | 2.31 (2.15, 2.40); 20.80 | 0.95 (0.95, 1.00); 9.99 |
| clicks | 1.49 (1.47, 1.66); 14.97 | 2.51 (2.40, 2.67); 25.99 | 1.47 (1.40, 1.52); 15.75 | 1.80 (1.80, 2.02); 19.84 |
| groups | 3.34 (3.20, 3.43); 36.12 | 5.57 (5.34, 5.61); 61.10 | 2.77 (2.62, 2.80); 29.90 | 4.80 (4.77, 4.95); 51.71 |

| Suite | New over faster peer: total, geometric mean, worst | New over old: the same |
|---|---|---|
| tpch | 1.42, 1.68, 3.67 (12) | 0.80, 0.81, 1.03 (01) |
| freight | 1.16, 1.36, 4.39 (04) | 1.00, 0.95, **2.12 (04_huge_customer): a regression, cause unknown** |
| keys | 1.00, 0.99, 2.16 (04) | 0.71, 0.72, 0.96 (04) |
| nulls | 1.01, 0.94, 1.24 (02) | 0.66, 0.68, 0.73 (05) |
| wide | 1.82, 2.10, 13.47 (05) | 0.25, 0.29, 0.85 (03) |
| clicks | 1.03, 1.46, 1.56 (03) | 0.60, 0.60, 0.88 (05) |
| groups | 1.23, 1.17, 1.64 (04) | 0.60, 0.60, 0.71 (04) |

Every suite misses its aim. All our answers were right; Hyper was wrong at freight 16. Per-query medians (the CSV files) were not kept. Not run: Parquet, held-out, scale 30.

Peak, p99 slowdown, one seed, quarter length: steady 2.41, heavy 2.99, kill 4.13, pause 3.38, flood-2 0.39 (83 queries, 104% of capacity), flood-5 9.10 (67 queries, 84%). 0 wrong answers. Too few queries for a firm p99.

| Cycles a row | Integer, new | Integer, old | Text, new | Text, old |
|---|---|---|---|---|
| scan | 24 (21 to 26) | 33 (31 to 33) | 38 (37 to 39) | 58 (51 to 58) |
| shuffle | 102 (87 to 112) | 210 (172 to 219) | 198 (197 to 200) | 337 (333 to 374) |
| build | 66 (48 to 70) | 91 (90 to 131) | 86 (77 to 88) | 161 (136 to 168) |
| probe | 77 (74 to 81) | 156 (122 to 178) | 212 (190 to 226) | 530 (482 to 560) |
| aggregate | 25 (22 to 25) | 24 (23 to 30) | 22 (19 to 23) | 24 (24 to 25) |
| many groups | 331 (311 to 382) | 585 (517 to 622) | 668 (590 to 749) | 1263 (1166 to 1320) |
