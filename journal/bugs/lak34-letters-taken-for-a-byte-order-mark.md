# lak34: letters were taken for a byte order mark

**How it showed.** `COPY … (ENCODING 'WIN1251')` of the lines `яюг` and `дом` gave one row of garbage. So did such a line at the start of any part of 1 MiB.

**Cause.** The library's usual decoder lets a mark overrule the named encoding, and each part has its own decoder.

**Fix.** No decoder looks for a mark. Only for UTF-16, which is never cut into parts, do the first two bytes tell the byte order.

**Cost.** A UTF-8 file with a mark that is wrongly said to be `WIN1252` is now read as `WIN1252`.

**Test.** `test_lak34_…` in `tests/loading/test_values.py`, and `tests/fuzz/loading.py`.
