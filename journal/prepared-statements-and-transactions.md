# Which transaction does a prepared statement belong to?

## The problem

Flight SQL runs a handle in the transaction that it was prepared in. ADBC and Go's `tx.Stmt` mean it to run in whichever is open, and their calls do not say which.
One session knows, since it has seen every beginning and end. The next, after a reconnection, guessed: [cli29](bugs/cli29-a-driver-missed-the-pass-of-its-beginning.md),
[cli32](bugs/cli32-gos-handle-after-a-reconnection.md), [cli34](bugs/cli34-a-refusal-after-a-change-to-autocommit.md) and [cli36](bugs/cli36-writes-in-a-block-that-nobody-commits.md).

The drivers' sources showed two things that the earlier fixes had not reckoned with.

- ADBC can miss the pass of any action, since a goroutine that watches the stream's context races the one that reads its end. That is 1 to 2% of them. It misses none of a unary call.
- Go's `database/sql` driver sends its password with every call, and never a pass. So the first fix of cli32, which rested on the login's pass, never reached that driver.

## The rule

**Whatever changes where a handle belongs is recorded before it is answered, unless what the client already holds says so.** A new session runs a handle only where the two together leave no doubt.

| Client | Holds | Recorded |
|---|---|---|
| ADBC | A pass that says *autocommit*, *in a block* or *unknown* | That the pass which it has just shown now means *unknown*, if it can have the handle of a write |
| Go | A handle that names the session which prepared it | Each open block, with the sessions whose handles its client has shown |

An end's pass says *unknown*, so the beginning within ADBC's `commit()` still needs no record, and cannot fail for one.

## Options

| Option | Result |
|---|---|
| Refuse every handle of another session | Safe. But no driver prepares again by itself, so a loop over one statement would never recover. |
| Record each of ADBC's beginnings | `commit()` could fail after it has committed (rec3), and the driver then falls back to autocommit. |
| Link Go's sessions only by the handles that they are shown | A block that is begun between two reconnections, with no handle used, is missed. |
| Refuse a Go handle while any such block is open | One crashed program would stop the user's others for good. |
| Wait 2 s for such a block to end, refuse once, and record that | Built first. A retry within the lost block committed by itself, and its rollback succeeded. |
| Wait as long, refuse for 10 s, and then let no rollback of an earlier block succeed | Chosen. The client is told the truth, and nobody is stopped for good. |

## Cost

None of it was timed. A Go transaction makes one more synced write to the catalog, or two if it commits no change, all in one row for each user.
ADBC makes one more for a `commit()` without changes and for a change of autocommit, and only once it has prepared a write or has reconnected. Turning autocommit off is always recorded, since an ingestion needs no handle.

Formats: a pass, a Go handle, a transaction's id and a row of `passes` have more fields. Those without them are still read, as `tests/upgrades/test_flight_clients.py` shows.
