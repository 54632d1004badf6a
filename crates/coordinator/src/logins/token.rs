//! Tokens: a name and an hour of expiry, signed with that user's key.
//!
//! No coordinator remembers one, so each accepts them all. The key is random, so a token is of no
//! use for guessing the password.

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use chrono::{DateTime, Utc};
use pivotwell_catalog::Users;
use pivotwell_protocol::Identity;
use ring::hmac::{self, HMAC_SHA256, Key};

const LIFE_HOURS: i64 = 24;

/// The token of someone without an account has no `key`, and holds only until a user is created.
pub fn issue(name: &str, key: Option<&[u8]>, now: DateTime<Utc>) -> String {
    let claim = format!("{}.{}", BASE64.encode(name), hour(now) + LIFE_HOURS);
    let sign = |key| BASE64.encode(hmac::sign(&Key::new(HMAC_SHA256, key), claim.as_ref()));
    format!("{claim}.{}", key.map(sign).unwrap_or_default())
}

pub fn redeem(users: &Users, token: &str, now: DateTime<Utc>) -> Option<Identity> {
    let (claim, signature) = token.rsplit_once('.')?;
    let (name, last_hour) = claim.split_once('.')?;
    let name = String::from_utf8(BASE64.decode(name).ok()?).ok()?;
    if users.is_empty() {
        return Some(Identity::trusted(name));
    }
    let user = users.named(&name);
    let key = Key::new(HMAC_SHA256, user.map_or(&users.decoy_key, |user| &user.token_key));
    hmac::verify(&key, claim.as_ref(), &BASE64.decode(signature).ok()?).ok()?;
    (hour(now) <= last_hour.parse().ok()?).then_some(user?.identity())
}

fn hour(time: DateTime<Utc>) -> i64 {
    time.timestamp() / 3600
}
