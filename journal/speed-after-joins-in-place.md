# Stored tables against DuckDB and Hyper, after joins in place

The new build is `8b80dd4b` ("Measure joins in place on the test bed and in the suites"). The old one is `49744973` ("Look up the next
wanting stage, and do not search them all"). Many changes lie between them, so this run credits no single change.

The new build takes 0.79 of the old time on TPC-H, 0.71 on freight, 0.86 on `keys` and 0.92 on `clicks`. The other three suites did not
change by more than their repeats differ. **Against the faster peer, `keys` is at its aim, and the other six suites miss theirs.**

## Method

    scripts/python -m benchmarks.compare SUITE --scale 10 --engines stored duckdb hyper --baseline OLD/pivotwell --repeats 3 --limit 20

Both were release builds, with four workers of three slots. Every engine was held to the same twelve of 32 virtual AMD EPYC cores at 2.45 GHz.
After a round to warm up, the four engines took turns at each query. Every answer of both builds was right. Hyper's answer to freight 16 was wrong, as before.

**The times of TPC-H and freight are noisy.** The virtual machine ran nothing else, but its host was busy. Its cores waited for the host for 106 s in all
during TPC-H, for 228 s during freight and `keys` together, and for under 1 s during the other four suites. The new build's repeats of freight took from 4.05 to 6.74 s,
which overlaps the old build's range. DuckDB took 4.02 s for TPC-H, where earlier runs gave about 3. Measure both suites again before quoting their seconds.

## Totals

Each cell has the median of three whole repeats in seconds, then the best and the worst, and then processor seconds.

| Suite | New | Old | DuckDB | Hyper |
|---|---|---|---|---|
| TPC-H | 4.72 (4.10, 4.83); 33.31 | 5.77 (5.34, 6.10); 41.72 | 4.02 (3.72, 4.09); 35.03 | 4.81 (4.47, 5.02); 46.86 |
| `freight` | 6.51 (4.05, 6.74); 35.44 | 9.47 (6.02, 9.50); 54.88 | 13.97 (11.96, 14.28); 48.56 | 6.61 (5.32, 6.72); 50.36 |
| `keys` | 3.58 (3.57, 3.68); 34.89 | 4.21 (4.20, 4.29); 40.14 | 4.11 (4.09, 4.12); 43.63 | 5.15 (4.88, 5.16); 51.84 |
| `nulls` | 2.83 (2.47, 3.02); 27.09 | 2.77 (2.67, 2.78); 25.68 | 2.59 (2.54, 2.69); 27.00 | 4.19 (4.19, 4.26); 40.95 |
| `wide` | 2.02 (1.97, 2.03); 19.90 | 2.09 (2.02, 2.17); 20.32 | 2.47 (2.39, 2.56); 23.89 | 1.00 (1.00, 1.07); 10.83 |
| `clicks` | 1.57 (1.56, 1.62); 16.38 | 1.75 (1.74, 1.76); 17.54 | 1.61 (1.58, 1.61); 17.39 | 2.07 (2.01, 2.08); 22.21 |
| `groups` | 3.10 (2.80, 3.18); 32.51 | 3.12 (3.03, 3.30); 33.76 | 2.58 (2.47, 2.68); 28.22 | 4.59 (4.53, 4.87); 48.81 |

Ratios are of the queries' medians. The aim is 0.9 (1.0 for TPC-H), and 1.5 for the worst query among those that take us over 0.1 s.

| Suite | New over the faster peer: total, geometric mean | Worst query | New over old: total, geometric mean | Worst query |
|---|---|---|---|---|
| TPC-H | 1.13, 1.35 | 3.40 (20) | 0.79, 0.83 | 1.19 (20) |
| `freight` | 0.97, 1.24 | 16.56 (18) | 0.71, 0.77 | **4.18 (18)** |
| `keys` | 0.88, 0.90 | 1.27 (03) | 0.86, 0.88 | 0.99 (02) |
| `nulls` | 1.06, 0.96 | 1.36 (04) | 1.01, 0.99 | 1.06 (04) |
| `wide` | 1.97, 2.09 | 3.44 (04) | 0.96, 0.98 | 1.16 (02) |
| `clicks` | 0.99, 1.33 | 1.52 (03) | 0.92, 0.90 | 1.00 (08) |
| `groups` | 1.20, 1.15 | 1.57 (04) | 0.97, 0.95 | 1.04 (03) |

The geometric mean of `keys` was kept to two places, so it may lie on either side of 0.9.

## Queries that got slower

Freight 18, a join with an empty side, went from 36 to 152 ms. Freight 27 went from 68 to 129 ms, 05 from 128 to 172, and 13 from 123 to 156.
The causes have not been looked for, and the busy host may explain some. Freight 04, which had slowed in an earlier comparison, went from 778 to 200 ms.

## Not measured

Regret of freight and TPC-H was stopped after two minutes for lack of time, and gave no figure. Loading, the gateway, changing rows, Parquet files,
scale 30 and the held-out queries were not run.

## Each query's median, in milliseconds

| Suite | Query | New | Old | DuckDB | Hyper |
|---|---|---:|---:|---:|---:|
| TPC-H | 01 | 326 | 474 | 152 | 188 |
| TPC-H | 02 | 99 | 96 | 69 | 46 |
| TPC-H | 03 | 159 | 254 | 178 | 180 |
| TPC-H | 04 | 103 | 138 | 135 | 141 |
| TPC-H | 05 | 219 | 264 | 151 | 165 |
| TPC-H | 06 | 76 | 80 | 47 | 11 |
| TPC-H | 07 | 204 | 326 | 141 | 169 |
| TPC-H | 08 | 192 | 344 | 153 | 176 |
| TPC-H | 09 | 344 | 401 | 488 | 532 |
| TPC-H | 10 | 296 | 402 | 324 | 174 |
| TPC-H | 11 | 74 | 79 | 34 | 67 |
| TPC-H | 12 | 136 | 177 | 134 | 45 |
| TPC-H | 13 | 424 | 425 | 413 | 1100 |
| TPC-H | 14 | 174 | 184 | 115 | 64 |
| TPC-H | 15 | 140 | 136 | 91 | 57 |
| TPC-H | 16 | 161 | 214 | 126 | 195 |
| TPC-H | 17 | 166 | 166 | 133 | 138 |
| TPC-H | 18 | 386 | 473 | 386 | 730 |
| TPC-H | 19 | 115 | 130 | 103 | 95 |
| TPC-H | 20 | 192 | 160 | 133 | 56 |
| TPC-H | 21 | 313 | 521 | 297 | 359 |
| TPC-H | 22 | 120 | 123 | 115 | 88 |
| freight | 01 | 61 | 95 | 71 | 48 |
| freight | 02 | 67 | 101 | 49 | 27 |
| freight | 03 | 91 | 324 | 154 | 191 |
| freight | 04 | 200 | 778 | 175 | 279 |
| freight | 05 | 172 | 128 | 144 | 127 |
| freight | 06 | 377 | 496 | 713 | 412 |
| freight | 07 | 89 | 283 | 185 | 337 |
| freight | 08 | 161 | 193 | 141 | 137 |
| freight | 09 | 150 | 461 | 410 | 820 |
| freight | 10 | 66 | 70 | 40 | 33 |
| freight | 11 | 140 | 117 | 62 | 52 |
| freight | 12 | 281 | 350 | 195 | 248 |
| freight | 13 | 156 | 123 | 1145 | 63 |
| freight | 14 | 146 | 170 | 104 | 61 |
| freight | 15 | 336 | 307 | 230 | 305 |
| freight | 16 | 268 | 244 | 86 | wrong |
| freight | 17 | 227 | 217 | 174 | 305 |
| freight | 18 | 152 | 36 | 9 | 12 |
| freight | 19 | 228 | 247 | 121 | 208 |
| freight | 20 | 145 | 313 | 58 | 111 |
| freight | 21 | 590 | 664 | 7678 | 241 |
| freight | 22 | 41 | 36 | 11 | 10 |
| freight | 23 | 348 | 621 | 206 | 323 |
| freight | 24 | 164 | 206 | 189 | 482 |
| freight | 25 | 151 | 181 | 127 | 92 |
| freight | 26 | 139 | 222 | 181 | 220 |
| freight | 27 | 129 | 68 | 50 | 32 |
| freight | 28 | 663 | 658 | 477 | 459 |
| freight | 29 | 40 | 76 | 60 | 78 |
| freight | 30 | 158 | 536 | 184 | 331 |
| keys | 01 | 841 | 868 | 724 | 1300 |
| keys | 02 | 384 | 390 | 530 | 1035 |
| keys | 03 | 361 | 425 | 425 | 284 |
| keys | 04 | 88 | 91 | 63 | 49 |
| keys | 05 | 271 | 280 | 415 | 309 |
| keys | 06 | 454 | 688 | 868 | 942 |
| keys | 07 | 484 | 494 | 459 | 477 |
| keys | 08 | 694 | 928 | 560 | 699 |
| nulls | 01 | 281 | 279 | 419 | 559 |
| nulls | 02 | 899 | 886 | 678 | 1046 |
| nulls | 03 | 441 | 471 | 490 | 925 |
| nulls | 04 | 699 | 657 | 512 | 940 |
| nulls | 05 | 171 | 193 | 255 | 313 |
| nulls | 06 | 247 | 237 | 231 | 409 |
| wide | 01 | 165 | 148 | 497 | 244 |
| wide | 02 | 214 | 184 | 281 | 108 |
| wide | 03 | 173 | 180 | 146 | 163 |
| wide | 04 | 1057 | 1136 | 658 | 307 |
| wide | 05 | 88 | 112 | 175 | 9 |
| wide | 06 | 321 | 330 | 765 | 191 |
| clicks | 01 | 65 | 85 | 34 | 20 |
| clicks | 02 | 341 | 356 | 225 | 658 |
| clicks | 03 | 598 | 640 | 394 | 486 |
| clicks | 04 | 87 | 95 | 170 | 114 |
| clicks | 05 | 167 | 213 | 442 | 200 |
| clicks | 06 | 17 | 18 | 18 | 8 |
| clicks | 07 | 53 | 57 | 42 | 7 |
| clicks | 08 | 266 | 267 | 281 | 534 |
| groups | 01 | 279 | 308 | 278 | 730 |
| groups | 02 | 555 | 560 | 487 | 691 |
| groups | 03 | 513 | 492 | 491 | 896 |
| groups | 04 | 908 | 947 | 577 | 753 |
| groups | 05 | 570 | 591 | 487 | 945 |
| groups | 06 | 225 | 259 | 220 | 591 |
