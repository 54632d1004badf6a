# con11: a pivot's reason changed names with digits

**Found by** an independent test of the console, in a browser.

**How it showed.** "Big Sales 2024" became "Big Sales 2,024".

**Cause.** A reason is stored as text, and every long run of digits in it was taken for a count.

**Fix.** Digits that the plans' titles or details have stay as they are, and all do if no plan is kept. The text in `system.adaptations` is unchanged, since scripts may read it.

**Cost.** A count that equals such a number has no separators.

**Tests.** `test_con11_…` in `tests/bugs/test_console_reports.py`.
