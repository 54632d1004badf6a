//! What `sslmode` and `sslrootcert` mean: what they mean to `psql`.
//!
//! `prefer`, the default, and `require` encrypt, and trust any server. `verify-ca` and
//! `verify-full` check its certificate and its name, against `sslrootcert` or the system's roots.

use std::sync::Arc;

use pivotwell_protocol::{Error, Result, SqlState};
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::crypto::{self, WebPkiSupportedAlgorithms};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{
    self, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme,
};

const SYSTEM: &str = "system";

/// What the URL or the environment asks for.
#[derive(Default)]
pub struct Wishes {
    pub mode: Option<String>,
    pub roots: Option<String>,
}

/// The driver's mode, and what checks the server.
pub fn configure(Wishes { mode, roots }: Wishes) -> Result<(SslMode, MakeRustlsConnect)> {
    let invalid = |message| Error::new(SqlState::INVALID_PARAMETER_VALUE, message);
    let trusts_system = roots.as_deref() == Some(SYSTEM);
    let (mode, verify) = match mode.as_deref() {
        Some("verify-ca" | "verify-full") => (SslMode::Require, true),
        None if trusts_system => (SslMode::Require, true),
        Some("require") => (SslMode::Require, false),
        Some(weak) if trusts_system => {
            let message =
                format!("weak sslmode \"{weak}\" may not be used with sslrootcert=system");
            return Err(invalid(message).with_hint("Use verify-full."));
        }
        None | Some("prefer" | "allow") => (SslMode::Prefer, false),
        Some("disable") => (SslMode::Disable, false),
        Some(other) => return Err(invalid(format!("invalid sslmode value: \"{other}\""))),
    };
    #[allow(deprecated, reason = "ring lacks only a post-quantum key exchange")]
    let provider = crypto::ring::default_provider();
    let anyone = AnyServer(provider.signature_verification_algorithms);
    let builder = ClientConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()
        .map_err(Error::internal)?;
    let builder = match verify || roots.is_some() {
        true => builder.with_root_certificates(trusted(roots.as_deref())?),
        false => builder.dangerous().with_custom_certificate_verifier(Arc::new(anyone)),
    };
    Ok((mode, MakeRustlsConnect::new(builder.with_no_client_auth())))
}

fn trusted(file: Option<&str>) -> Result<RootCertStore> {
    let certificates = match file {
        None | Some(SYSTEM) => rustls_native_certs::load_native_certs().certs,
        Some(path) => {
            CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(|error| {
                Error::new(SqlState::IO_ERROR, format!("cannot read sslrootcert {path}: {error}"))
            })?
        }
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    Ok(roots)
}

#[derive(Debug)]
struct AnyServer(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyServer {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
