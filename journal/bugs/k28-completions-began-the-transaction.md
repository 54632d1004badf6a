# k28: the shell's completions began the user's transaction

**How it showed.** At a terminal, `SET TRANSACTION` after `BEGIN` failed with 25001.

**Cause.** The shell asked for the names of tables in the user's session.

**Fix.** It asks in a session of its own.

**Test.** `test_k28_…` in `tests/bugs/test_clients.py`.

**Cost.** A short second connection after each statement that may change names. Tables that are not yet
committed are not completed.

**Second try.** At a terminal, `SET TRANSACTION` also worked after `COMMIT AND CHAIN`, and completions disturbed neither
a savepoint nor a failed block.
