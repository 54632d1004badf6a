# A refused allocation that failed its query

`EXCEPT` over forty texts failed once, on a busy machine, with "failed to reserve 32 views".

**The wrong guess** was our new grouping code. The text is DataFusion's, which asks for memory with `try_reserve` there. Our allocator refuses by
returning null, and noted the refusal only in the hook that unwinds. `try_reserve` never calls that hook. So the worker saw an ordinary error and
failed the query, where any other refusal starts the task again, narrower or alone.

It was rare because only every 128 KiB of allocation is checked, and the check had to fall on that one call while the process was full.
`median`, `range`, recursive queries, several text functions and `read_to_end` ask in the same way.

**The fix** notes the refusal where it is made. It costs nothing on the path of a granted allocation. The test is of the sandbox alone:
the failure of the whole query was not reproduced.
