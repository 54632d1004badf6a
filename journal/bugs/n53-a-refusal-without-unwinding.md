# n53: a refused allocation failed its query

**Found by** the suite on a busy machine, on later code: an `EXCEPT` over forty texts failed once with "failed to reserve 32 views".

**Cause.** The allocator refuses by returning null, and noted the refusal only in the hook that unwinds. A library that asks with `try_reserve` never calls that hook.
So the worker saw an ordinary error, where any other refusal starts the attempt again, narrower or alone.

**Fix.** The refusal is noted where it is made. A granted allocation costs no more.

**Test.** `n53_a_refusal_that_a_library_turns_into_an_error_is_still_known`, of the sandbox alone. The failure of a whole query was not reproduced.
