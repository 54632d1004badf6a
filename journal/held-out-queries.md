# The held-out queries, and the first regret on stored tables

Speed had been tuned against the same queries, and regret had been timed only on Parquet files. These runs asked whether
the gains carry over, and whether the promise about false statistics holds for stored tables. [The benchmarks](../benchmarks/README.md) have
the totals and the method. This page has what lies behind them, and what failed.

| Build | Its subject | Measured |
|---|---|---|
| `babb14cd` | Move no session to a coordinator that was only ready first | Regret |
| `4388ca7e` | Format the tests of Arrow's JDBC values | Parquet, ranges, loading, the gateway |
| `1110872b` | Resume a query that was suspended for one that waits for its place | The test bed and changing rows, on 32 shared cores at a load of 36 to 129 |
| `470e3cef` | Move the medians of past builds to the journal | Stored tables, the held-out queries, regret, the peak hour |

All are release builds. All but the third ran on a virtual machine of 32 AMD EPYC cores that ran only benchmarks.

## Stored tables

Each query's median in milliseconds: ours, DuckDB's and Hyper's. The virtual cores waited 18 s for the host's, of 8,100 s used.

    tpch     01:360,161,204 02:105,82,40 03:167,175,224 04:94,152,193 05:228,199,221 06:76,45,11 07:223,158,195 08:218,186,192
             09:280,539,632 10:360,326,211 11:79,31,85 12:154,151,63 13:446,424,1213 14:137,116,54 15:126,81,58 16:155,149,184
             17:157,142,115 18:401,418,929 19:121,98,106 20:159,147,69 21:312,333,387 22:130,119,123
    freight  01:56,60,63 02:61,55,27 03:83,141,169 04:137,169,260 05:116,120,111 06:335,699,313 07:58,145,260 08:136,116,113
             09:120,413,784 10:63,47,41 11:75,50,50 12:291,184,192 13:127,1106,65 14:100,100,58 15:190,202,265 16:167,67,wrong
             17:130,139,281 18:86,8,7 19:117,92,178 20:83,42,81 21:405,7414,231 22:21,11,5 23:283,176,299 24:151,208,530
             25:158,140,105 26:78,177,226 27:81,56,38 28:358,473,409 29:42,77,84 30:153,186,343
    keys     01:1030,1036,1487 02:513,761,1309 03:527,590,398 04:119,92,48 05:344,593,388 06:635,1293,1151 07:603,696,684 08:885,802,1029
    held out 01:191,282,319 02:708,510,745 03:549,465,131 04:982,1057,1402 05:363,422,785 06:838,1279,1237 07:651,589,1016 08:424,281,210
    nulls    01:317,458,610 02:1007,805,1216 03:538,653,1106 04:731,720,1270 05:194,335,394 06:265,302,509
    held out 01:437,490,669 02:309,278,487 03:387,237,397 04:572,646,1050 05:829,644,1165 06:207,250,277
    wide     01:168,543,271 02:201,290,126 03:189,164,191 04:865,732,373 05:99,185,10 06:330,688,200
    clicks   01:84,38,24 02:366,239,730 03:637,495,582 04:97,228,141 05:204,603,231 06:19,17,6 07:62,46,9 08:290,323,625
    groups   01:365,334,889 02:615,649,961 03:597,589,1120 04:1166,731,1029 05:691,610,1285 06:273,285,798

The held-out totals are 16 and 21% worse, relative to the peers, than those of the queries that we tuned to.

## Regret

The same four queries missed in both runs, with the same bytes moved, so these are worse plans and not noise. None has been mended.

| Query | `babb14cd` | `470e3cef` | Its worst lie | Milliseconds: lie, truth | MB moved: lie, truth |
|---|---|---|---|---|---|
| Freight 30 | 2.06 | 2.17 | `too_large` | 277 (247 to 315), 128 (124 to 152) | 533, 19 |
| TPC-H 18 | 1.64 | 1.74 | `too_large` | 539 (476 to 566), 309 (280 to 327) | 1,692, 252 |
| Freight 23 | 1.37 | 1.59 | `too_large` | 265 (219 to 334), 167 (152 to 205) | 88, 0 |
| Freight 24 | 1.40 | 1.35 | `mix_2` | 156 (140 to 194), 115 (102 to 138) | 68, 29 |

## Parquet files, and the last release

Each query's median in milliseconds: ours, DuckDB's, and for the first two suites that of `40717ff6`. All 672 answers were right.

    tpch     01:268,288,330 02:116,138,118 03:210,310,345 04:108,178,244 05:261,319,365 06:89,114,116 07:236,329,328 08:281,371,318
             09:348,650,658 10:324,356,495 11:79,89,99 12:144,196,188 13:385,569,484 14:168,228,193 15:164,193,211 16:122,149,206
             17:225,276,246 18:386,493,625 19:155,222,182 20:209,290,219 21:393,872,750 22:116,121,147
    freight  01:62,78,100 02:76,67,113 03:93,166,191 04:168,215,340 05:125,141,144 06:264,615,388 07:63,159,249 08:119,116,129
             09:142,404,432 10:59,69,62 11:87,80,101 12:210,207,251 13:74,201,89 14:96,98,97 15:198,239,229 16:154,97,132
             17:125,130,191 18:121,30,19 19:147,158,197 20:92,74,90 21:260,1569,310 22:19,19,15 23:244,201,393 24:155,216,255
             25:194,161,216 26:98,231,358 27:88,66,92 28:371,470,425 29:44,80,83 30:165,216,383
    keys     01:903,890 02:423,663 03:404,337 04:118,111 05:332,530 06:605,986 07:656,575 08:796,724
    nulls    01:283,399 02:760,690 03:473,569 04:717,698 05:203,320 06:249,274
    wide     01:1378,816 02:888,581 03:151,205 04:1471,855 05:945,598 06:522,841
    clicks   01:71,95 02:322,312 03:614,504 04:212,296 05:227,377 06:19,25 07:146,447 08:258,289
    groups   01:341,373 02:671,614 03:563,617 04:1008,818 05:668,540 06:275,374

The three repeats of `40717ff6` took 6.61, 7.04 and 7.12 s for TPC-H, and 5.95, 5.98 and 6.38 s for freight. Ours lie well below both ranges.

**Freight 18 is a real regression.** [An earlier run](speed-after-joins-in-place.md) saw it on a busy host, and this one on a quiet host.
Its cause has not been looked for. Freight 16 is 17% slower too.

## Small and large inputs

- **Range joins without an equal key have a cliff in small workers.** At 20 million by 2 million rows they take 0.9 to 1.3 s in workers of
  4 GiB, and 4.6 to 6.5 s in workers of 256 MiB. At a tenth of the rows, both take about 0.1 s. Joins with an equal key have no such cliff.
- **A join of scrambled tables sends 14.0 bytes a scan, where a forced shuffle sends 9.5.** Its only pivot was a runtime filter, and it used the same
  processor time. The variants did not take turns, but the bytes do not depend on the machine's load.
- **Loading text varied between machines.** `babb14cd` loaded 5 million rows at 1.32 to 1.43 million a second, well below the later run.

## What failed, and what was not run

- The comparison with the first baseline, `3bba287`, failed, and its message was not kept. The likely cause is that the benchmark waited for
  replicas, which that build lacks. It now waits only after loading stored tables, but the comparison was not repeated.
- The referee, DuckDB 1.5.5, spilled until the disk was full while it computed the held-out answers of `wide`. About 50 GB had been free.
  That ended the command before `clicks` and `groups`.
- The peak hour on `babb14cd` had not ended after nine minutes, and its output was lost.
- pandas' `to_sql` of 50,000 rows met the run's time limit.
- The quiet machine lacked `nft`, so the test bed ran on the busy one, with two runs of each fault in place of three.
- Not run: scale 30, stored tables in turns with `40717ff6`, the roofline, recovery on 5 and 240 workers, joins in place on 64, growth to 240, and ten minutes of the feed.
