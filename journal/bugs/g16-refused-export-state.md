# g16: an export that the store refused said `22000`

**How it showed.** A denied `COPY … TO` one file had no detail, no hint and the wrong state.

**Cause.** The upload raised a `Failure`, which `to_error` did not know.

**Fix.** `to_error` takes the `Error` out of it.

**Test.** `test_g16_…` in `tests/bugs/`.

**Cost.** None.

**Second try.** Each of the eight kinds of write of an export was denied, and failed for good. The states were `42501`
and `58030`, and nothing was left.
