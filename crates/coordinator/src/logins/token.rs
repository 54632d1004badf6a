//! Tokens: a name, an hour of expiry and a random number, signed with that user's key.
//!
//! No coordinator remembers one, so each accepts them all. Only the catalog knows those that were
//! ended early, by their *id*: all between the name and the signature. The key is random, so a token is of no
//! use for guessing the password.

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use chrono::{DateTime, Utc};
use pivotwell_catalog::{UserChange, Users};
use pivotwell_protocol::Identity;
use ring::hmac::{self, HMAC_SHA256, Key};

const LIFE_HOURS: i64 = 24;

/// The token of someone without an account has no `key`, and holds only until a user is created.
pub fn issue(name: &str, key: Option<&[u8]>, now: DateTime<Utc>) -> String {
    let claim =
        format!("{}.{}.{:x}", BASE64.encode(name), hour(now) + LIFE_HOURS, rand::random::<u64>());
    let sign = |key| BASE64.encode(hmac::sign(&Key::new(HMAC_SHA256, key), claim.as_ref()));
    format!("{claim}.{}", key.map(sign).unwrap_or_default())
}

pub fn redeem(users: &Users, token: &str, now: DateTime<Utc>) -> Option<Identity> {
    let (identity, id) = verify(users, token, now)?;
    users.named(&identity.name).is_none_or(|it| !it.ended_tokens.contains(id)).then_some(identity)
}

/// Its user and its id, also if it was ended early.
fn verify<'a>(users: &Users, token: &'a str, now: DateTime<Utc>) -> Option<(Identity, &'a str)> {
    let (claim, signature) = token.rsplit_once('.')?;
    let (name, id) = claim.split_once('.')?;
    let name = String::from_utf8(BASE64.decode(name).ok()?).ok()?;
    if users.is_empty() {
        return Some((Identity::trusted(name), id));
    }
    let user = users.named(&name);
    let key = Key::new(HMAC_SHA256, user.map_or(&users.decoy_key, |user| &user.token_key));
    hmac::verify(&key, claim.as_ref(), &BASE64.decode(signature).ok()?).ok()?;
    let (user, last_hour) = (user?, id.split('.').next()?.parse().ok()?);
    (hour(now) <= last_hour).then(|| (user.identity(), id))
}

/// What ends the token, if it is for an account. An earlier end may not have been confirmed.
pub fn end(users: &Users, token: &str, now: DateTime<Utc>) -> Option<UserChange> {
    let (Identity { name, .. }, id) =
        verify(users, token, now).filter(|it| it.0.account.is_some())?;
    // Another coordinator's clock may be behind.
    let oldest_valid = (hour(now) - LIFE_HOURS).to_string();
    Some(UserChange::EndToken { name, id: id.into(), oldest_valid })
}

fn hour(time: DateTime<Utc>) -> i64 {
    time.timestamp() / 3600
}
