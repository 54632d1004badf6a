# How does single sign-on fit the users?

**On the wire.** PostgreSQL 18's `OAUTHBEARER` is in few drivers, and every client can send a password. A server must choose between SCRAM and a
plain password before it hears either, and choosing by the user would tell a stranger who has which. So one name, `sso`, asks for a token, and the token says who it is.

**In the catalog.** Someone who signs on is an ordinary user, whose verifier is a hash of the issuer and the subject. Grants, quotas, the audit, lock-outs,
passes and backups so need nothing new, and the layout did not change. Memberships are written at login, and only when they differ. Holding them in the
session would have followed the token more closely, but a view's owner and a running statement have no token.

**The library.** `jsonwebtoken` 9 checks signatures and claims with `ring`, which TLS already brings. Later versions need a second body of cryptography.
Version 9 passes over an `nbf` that is no number, so that is checked here. The two flows are four requests, and take no crate.

The shell is told the issuer by its user. If the server named it, a false server could have a token made for another service.
