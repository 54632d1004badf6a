//! The files by which nodes know each other, and the TLS settings that follow from them.
//!
//! ```text
//!   ca.crt     the authorities that vouch for members: one, or two while they are being changed
//!   tls.crt    this node's certificate, for both ends of a connection
//!   tls.key    its key
//! ```
//!
//! A certificate proves membership of the cluster and nothing else. Each bears the same name, so
//! it holds at whatever address, or through whatever proxy, its node is reached.

use std::fmt::Display;
use std::fs::{DirBuilder, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use pivotwell_protocol::{Error, Result, SqlState};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use tokio_rustls::rustls::client::danger::ServerCertVerifier;
use tokio_rustls::rustls::client::{Resumption, WebPkiServerVerifier};
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig, version};
use tokio_rustls::{TlsAcceptor, TlsConnector};

const MEMBER: &str = "node.pivotwell.internal";

const AUTHORITIES: &str = "ca.crt";
const CERTIFICATE: &str = "tls.crt";
const KEY: &str = "tls.key";
/// The files of a membership.
pub const FOR_NODES: [&str; 3] = [AUTHORITIES, CERTIFICATE, KEY];

/// What clients trust, what coordinators show them, and its key.
pub const FOR_CLIENTS: [&str; 3] = ["root.crt", "server.crt", "server.key"];

type Cause = Box<dyn std::error::Error>;

/// What a node needs to prove that it is a member, and to ask the same of others.
#[derive(Clone)]
pub struct Membership {
    pub(crate) acceptor: TlsAcceptor,
    /// Asks for no certificate in return.
    pub(crate) for_monitors: TlsAcceptor,
    pub(crate) connector: TlsConnector,
    pub(crate) name: ServerName<'static>,
}

impl Membership {
    /// Fails now for files that every peer would refuse later.
    pub fn load(dir: &Path) -> Result<Self> {
        Self::read(dir).map_err(|cause| {
            let message = format!("cannot use the certificates in {}: {cause}", dir.display());
            Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
                .with_hint("Give every node a copy of one folder from `pivotwell certificates`.")
        })
    }

    fn read(dir: &Path) -> Result<Self, Cause> {
        let mut roots = RootCertStore::empty();
        for authority in read_certificates(dir, AUTHORITIES)? {
            roots.add(authority).map_err(about(AUTHORITIES))?;
        }
        let chain = read_certificates(dir, CERTIFICATE)?;
        let key = PrivateKeyDer::from_pem_file(dir.join(KEY)).map_err(about(KEY))?;

        let (roots, crypto, name) = (Arc::new(roots), crypto(), ServerName::try_from(MEMBER)?);
        let servers = WebPkiServerVerifier::builder_with_provider(roots.clone(), crypto.clone());
        let clients = WebPkiClientVerifier::builder_with_provider(roots, crypto.clone());
        let (servers, clients) = (servers.build()?, clients.build()?);
        let (own, issuers, now) = (&chain[0], &chain[1..], UnixTime::now());
        servers.verify_server_cert(own, issuers, &name, &[], now).map_err(about(CERTIFICATE))?;
        clients.verify_client_cert(own, issuers, now).map_err(about(CERTIFICATE))?;

        let mut server = ServerConfig::builder_with_provider(crypto.clone())
            .with_protocol_versions(&[&version::TLS13])?
            .with_client_cert_verifier(clients)
            .with_single_cert(chain.clone(), key.clone_key())
            .map_err(about(KEY))?;
        let for_monitors = ServerConfig::builder_with_provider(crypto.clone())
            .with_protocol_versions(&[&version::TLS13])?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key.clone_key())?;
        // A server would choose P-384 if it were offered, which takes many times as long.
        let kx_groups = vec![ring::kx_group::X25519];
        let crypto = Arc::new(CryptoProvider { kx_groups, ..(*crypto).clone() });
        let mut client = ClientConfig::builder_with_provider(crypto)
            .with_protocol_versions(&[&version::TLS13])?
            .with_webpki_verifier(servers)
            .with_client_auth_cert(chain, key)?;
        server.alpn_protocols = vec![b"h2".into()];
        client.alpn_protocols = vec![b"h2".into()];
        // Tickets are filed by name, so one node's would be offered to another.
        (server.send_tls13_tickets, client.resumption) = (0, Resumption::disabled());
        Ok(Self {
            acceptor: Arc::new(server).into(),
            for_monitors: Arc::new(for_monitors).into(),
            connector: Arc::new(client).into(),
            name,
        })
    }
}

/// Every shuffled byte is encrypted, so the cheapest cipher comes first.
#[allow(deprecated, reason = "ring lacks only a post-quantum key exchange")]
fn crypto() -> Arc<CryptoProvider> {
    use ring::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384};
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384];
    Arc::new(CryptoProvider { cipher_suites, ..ring::default_provider() })
}

/// Clients come with many libraries, so they get the usual choice of ciphers.
#[allow(deprecated, reason = "ring lacks only a post-quantum key exchange")]
pub fn crypto_for_clients() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}

/// At least one.
fn read_certificates(dir: &Path, file: &str) -> Result<Vec<CertificateDer<'static>>, String> {
    let all = CertificateDer::pem_file_iter(dir.join(file)).and_then(Iterator::collect);
    let all: Vec<_> = all.map_err(about(file))?;
    if all.is_empty() { Err(format!("{file} holds no certificate")) } else { Ok(all) }
}

fn about<E: Display>(file: &str) -> impl Fn(E) -> String {
    move |cause| format!("{file}: {cause}")
}

/// Whether `dir` has all the files of a membership.
pub fn exist(dir: &Path) -> bool {
    FOR_NODES.iter().all(|file| dir.join(file).exists())
}

/// Founds a cluster: makes an authority, and one certificate for all the nodes. The authority's
/// key is never stored, so nobody can issue another. No file is overwritten.
pub fn create(dir: &Path) -> Result<()> {
    use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
    create_files(dir, FOR_NODES, &[MEMBER.into()], &[ServerAuth, ClientAuth])
}

/// Makes [`FOR_CLIENTS`] in the same way, for coordinators that are reached as one of `hosts`.
pub fn create_for_clients(dir: &Path, hosts: &[String]) -> Result<()> {
    create_files(dir, FOR_CLIENTS, hosts, &[ExtendedKeyUsagePurpose::ServerAuth])
}

fn create_files(
    dir: &Path,
    files: [&str; 3],
    names: &[String],
    purposes: &[ExtendedKeyUsagePurpose],
) -> Result<()> {
    let failed = |cause: Cause| {
        let message = format!("cannot make certificates in {}: {cause}", dir.display());
        Error::new(SqlState::IO_ERROR, message).with_hint("Give a new folder that you may write.")
    };
    if let Some(file) = files.iter().find(|it| dir.join(it).exists()) {
        return Err(failed(format!("it already has a {file}").into()));
    }
    let texts = issue(names, purposes).map_err(failed)?;
    write(dir, &Vec::from_iter(files.into_iter().zip(texts))).map_err(failed)
}

/// A new authority, a certificate of its for `names`, and that one's key.
fn issue(names: &[String], purposes: &[ExtendedKeyUsagePurpose]) -> Result<[String; 3], Cause> {
    let authority_key = new_key()?;
    let mut authority = CertificateParams::default();
    // Named after its key, so that two authorities can be told apart.
    let mark = authority_key.public_key_raw().iter().rev().take(8);
    let mark: String = mark.map(|byte| format!("{byte:02x}")).collect();
    authority.distinguished_name.push(DnType::CommonName, format!("Pivotwell cluster {mark}"));
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(authority, authority_key)?;

    let key = new_key()?;
    let mut node = CertificateParams::new(names)?;
    node.distinguished_name.push(DnType::CommonName, names.first().ok_or("it has no name")?);
    node.use_authority_key_identifier_extension = true;
    node.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    node.extended_key_usages = purposes.into();
    let node = node.signed_by(&key, &authority)?;
    Ok([authority.pem(), node.pem(), key.serialize_pem()])
}

/// P-256 is as strong as the cipher and the key exchange. The library's default, P-384, takes
/// many times as long in each handshake.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

fn write(dir: &Path, files: &[(&str, String)]) -> Result<(), Cause> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    for (name, text) in files {
        let mut options = OpenOptions::new();
        let mut file = options.write(true).create_new(true).mode(0o600).open(dir.join(name))?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tokio_rustls::rustls::{HandshakeKind, NamedGroup, SignatureScheme};

    use super::*;

    #[tokio::test]
    async fn m8_members_shake_hands_in_one_round_on_the_cheap_curves() {
        let dir = tempfile::TempDir::new().unwrap();
        create(dir.path()).unwrap();
        let Membership { acceptor, connector, name, .. } = Membership::load(dir.path()).unwrap();
        let (near, far) = tokio::io::duplex(1 << 16);
        let (client, _server) =
            tokio::try_join!(connector.connect(name, near), acceptor.accept(far)).unwrap();
        let agreed = client.get_ref().1;
        assert_eq!(agreed.handshake_kind(), Some(HandshakeKind::Full));
        assert_eq!(agreed.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);

        let key = PrivateKeyDer::from_pem_file(dir.path().join(KEY)).unwrap();
        let key = crypto().key_provider.load_private_key(key).unwrap();
        assert!(key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256]).is_some());
    }
}
