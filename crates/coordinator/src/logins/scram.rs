//! The server's half of SCRAM-SHA-256 (RFC 5802 and 7677).
//!
//! `pgwire` has one too, which needs the salted password. That is as good as the password to
//! whoever reads the catalog, and the two keys kept here are not.

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, gen_salted_password, random_nonce};
use pivotwell_protocol::{Error, Result, SqlState};
use ring::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use ring::hmac::{self, HMAC_SHA256, Key};
use subtle::ConstantTimeEq;

const PREFIX: &str = "SCRAM-SHA-256$";
const SALT_BYTES: usize = 16;
/// The coordinator pays these for each password that it is sent.
const MAX_ITERATIONS: usize = 100_000;

/// What checks a password.
#[derive(Clone)]
pub struct Verifier {
    iterations: usize,
    salt: Vec<u8>,
    stored_key: Vec<u8>,
    server_key: Vec<u8>,
}

/// How a login is tied to its TLS connection, so that nobody in between can pass it on.
pub enum Binding<'a> {
    NotOffered,
    Declined,
    /// To the certificate with this hash.
    Chosen(&'a [u8]),
}

/// A login of which the first two messages have been sent.
pub struct Exchange {
    verifier: Verifier,
    /// What the client's last message must begin with.
    expected: String,
    transcript: String,
}

impl Verifier {
    /// A verifier that a client made itself, as `psql`'s `\password` does, is stored as it is.
    pub fn stored_form(password: &str) -> Result<String> {
        let invalid = |message| Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
        match password {
            "" => invalid("a password cannot be empty"),
            _ if !password.starts_with(PREFIX) => {
                Ok(postgres_protocol::password::scram_sha_256(password.as_bytes()))
            }
            _ if Self::parse(password).is_some() => Ok(password.into()),
            _ => invalid("the SCRAM verifier is not valid, or has too few or too many iterations"),
        }
    }

    pub fn parse(stored: &str) -> Option<Self> {
        let parts: Vec<_> = stored.strip_prefix(PREFIX)?.split([':', '$']).collect();
        let [iterations, salt, stored_key, server_key] = parts[..] else { return None };
        let key = |text| BASE64.decode(text).ok().filter(|key| key.len() == SHA256_OUTPUT_LEN);
        let allowed = SCRAM_ITERATIONS..=MAX_ITERATIONS;
        Some(Self {
            iterations: iterations.parse().ok().filter(|count| allowed.contains(count))?,
            salt: BASE64.decode(salt).ok()?,
            stored_key: key(stored_key)?,
            server_key: key(server_key)?,
        })
    }

    /// Looks like a user's, each time the same, and accepts nothing.
    pub fn decoy(key: &[u8], name: &str) -> Self {
        let salt = sign(key, name.as_bytes())[..SALT_BYTES].to_vec();
        let nothing = vec![0; SHA256_OUTPUT_LEN];
        Self {
            iterations: SCRAM_ITERATIONS,
            salt,
            stored_key: nothing.clone(),
            server_key: nothing,
        }
    }

    /// Slow by design.
    pub fn client_key(&self, password: &str) -> Vec<u8> {
        sign(&gen_salted_password(password, &self.salt, self.iterations), b"Client Key")
    }

    pub fn accepts(&self, client_key: &[u8]) -> bool {
        digest(&SHA256, client_key).as_ref().ct_eq(&self.stored_key).into()
    }
}

impl Exchange {
    /// Also returns the reply. `None` if the message is malformed.
    pub fn begin(verifier: Verifier, binding: &Binding, first: &str) -> Option<(Self, String)> {
        let (flag, bare) = first.split_once(",,")?;
        let certificate = match (flag, binding) {
            // "y" says that no binding was offered. If one was, somebody has removed the offer.
            ("n" | "y", Binding::NotOffered) | ("n", Binding::Declined) => &[][..],
            ("p=tls-server-end-point", Binding::Chosen(certificate)) => certificate,
            _ => return None,
        };
        let nonce = bare.strip_prefix("n=")?.split(',').nth(1)?.strip_prefix("r=")?;
        let (own_nonce, salt) = (random_nonce(), BASE64.encode(&verifier.salt));
        let reply = format!("r={nonce}{own_nonce},s={salt},i={}", verifier.iterations);
        let channel = BASE64.encode([flag.as_bytes(), b",,", certificate].concat());
        let expected = format!("c={channel},r={nonce}{own_nonce}");
        Some((Self { verifier, expected, transcript: format!("{bare},{reply}") }, reply))
    }

    /// The key that the client's proof stands for, and the reply to send if that is right.
    pub fn finish(self, last: &str) -> Option<(Vec<u8>, String)> {
        let (unproved, proof) = last.rsplit_once(",p=")?;
        let extensions = unproved.strip_prefix(&self.expected)?;
        let proof = BASE64.decode(proof).ok().filter(|proof| proof.len() == SHA256_OUTPUT_LEN)?;
        let transcript = format!("{},{unproved}", self.transcript);
        let mask = sign(&self.verifier.stored_key, transcript.as_bytes());
        let client_key = proof.iter().zip(mask).map(|(proof, mask)| proof ^ mask).collect();
        let signature = BASE64.encode(sign(&self.verifier.server_key, transcript.as_bytes()));
        (extensions.is_empty() || extensions.starts_with(','))
            .then(|| (client_key, format!("v={signature}")))
    }
}

fn sign(key: &[u8], message: &[u8]) -> Vec<u8> {
    hmac::sign(&Key::new(HMAC_SHA256, key), message).as_ref().into()
}

#[cfg(test)]
mod tests {
    use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};

    use super::*;

    /// Whether each side believed the other.
    fn log_in(password: &str, client: ChannelBinding, server: &Binding) -> Option<bool> {
        let verifier = Verifier::parse(&Verifier::stored_form("pen\u{ad}cil").unwrap()).unwrap();
        let mut client = ScramSha256::new(password.as_bytes(), client);
        let first = str::from_utf8(client.message()).unwrap();
        let (exchange, reply) = Exchange::begin(verifier.clone(), server, first)?;
        client.update(reply.as_bytes()).unwrap();
        let (key, reply) = exchange.finish(str::from_utf8(client.message()).unwrap())?;
        Some(verifier.accepts(&key) && client.finish(reply.as_bytes()).is_ok())
    }

    #[test]
    fn only_the_password_on_its_own_channel_gets_in() {
        let bound = |hash: &[u8]| ChannelBinding::tls_server_end_point(hash.into());
        let (plain, ours) = (Binding::NotOffered, Binding::Chosen(b"ours"));
        assert_eq!(log_in("pencil", ChannelBinding::unsupported(), &plain), Some(true));
        assert_eq!(log_in("pen", ChannelBinding::unsupported(), &plain), Some(false));
        assert_eq!(log_in("pencil", bound(b"ours"), &ours), Some(true));
        assert_eq!(log_in("pencil", bound(b"a proxy's"), &ours), None);
        assert_eq!(log_in("pencil", ChannelBinding::unrequested(), &Binding::Declined), None);
    }
}
