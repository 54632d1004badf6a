# c18: a cancel could break named time zones on a worker for everybody

**How it showed.** After an unlucky cancel, every look-up of a zone's name on that worker failed with `XX000`, for good.

**Cause.** The allocator unwound the attempt out of the initializer of a `LazyLock`, which poisons it. Any refusal could do that to
any lazy static that an attempt is the first to use.

**Fix.** The zones' names and the plan codec are in a `OnceLock`, which the next caller simply fills. The dialect's functions are made with
the worker's session, before any attempt. For libraries' statics and locks, a panic that tells of poison is now `Breach::Poisoned`: the attempt
is the worker's failure and is made again, and the worker is heavily worn, so it restarts.

**Test.** `test_c18_a_cancel_does_not_break_a_function_for_others`, and
`c18_a_static_that_a_refusal_has_poisoned_is_not_the_next_users_fault` in the containment crate. No test has a cluster restart a worker for poison.

**Cost.** A restart, also if the poisoned lock was only one query's.

**Second try.** Each `LazyLock` of the workers' crates was read. The powers of ten of `numeric` could be filled by an attempt, and are now in a `OnceLock`.
