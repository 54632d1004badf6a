# x11: guessing locked out everybody at the address

**How it showed.** Under 40 wrong logins a second with new names, 9 of 10 right ones failed.

**Cause.** All waiters of an address raced for its five turns a second.

**Fix.** A name that has logged in from an address is familiar there, and answers only for guesses at itself.
Five wrong passwords in a row end that, so spraying gains five guesses for each real login.

**Tests.** `test_x11_…` in `tests/bugs/test_security.py`, and `x11_…` in `logins/throttle.rs`.

**Cost.** Each coordinator remembers this only while it runs. A name's first login still shares the address's
turns. Whoever floods from the same address can tell by the wait which names are familiar there.

**Tried.** Nothing else was built. Letting right passwords skip the wait would tell a guesser the verdict at
once.
