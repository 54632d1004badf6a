//! The certificate that clients are shown. It names hosts, unlike the one that nodes know each
//! other by, and its key opens nothing between nodes.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;

use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_transport::certificates::crypto_for_clients;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use x509_certificate::{DigestAlgorithm, X509Certificate};

pub struct Tls {
    config: ServerConfig,
    pub certificate_hash: Option<Vec<u8>>,
}

impl Tls {
    pub fn load(certificate: &Path, key: &Path) -> Result<Self> {
        let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
        let chain: Vec<_> = chain.map_err(|cause| unusable(certificate, cause))?;
        let own = chain.first().ok_or_else(|| unusable(certificate, "it holds no certificate"))?;
        let certificate_hash = hash(own);
        let secret = PrivateKeyDer::from_pem_file(key).map_err(|cause| unusable(key, cause))?;
        let config = ServerConfig::builder_with_provider(crypto_for_clients())
            .with_safe_default_protocol_versions()
            .and_then(|config| config.with_no_client_auth().with_single_cert(chain, secret));
        Ok(Self { config: config.map_err(|cause| unusable(key, cause))?, certificate_hash })
    }

    pub fn acceptor(&self, protocols: &[&[u8]]) -> TlsAcceptor {
        let mut config = self.config.clone();
        config.alpn_protocols = protocols.iter().map(|name| name.to_vec()).collect();
        Arc::new(config).into()
    }
}

/// `tls-server-end-point`, of RFC 5929.
fn hash(certificate: &[u8]) -> Option<Vec<u8>> {
    let signature = X509Certificate::from_der(certificate).ok()?.signature_algorithm()?;
    let algorithm = match signature.digest_algorithm()? {
        DigestAlgorithm::Sha1 => DigestAlgorithm::Sha256,
        stronger => stronger,
    };
    Some(algorithm.digest_data(certificate))
}

fn unusable(file: &Path, cause: impl Display) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("cannot use {}: {cause}", file.display()))
        .with_hint("--tls-certificate takes a chain in PEM, and --tls-key the key of its first.")
}
