//! What `sslmode` and `sslrootcert` in a PostgreSQL URL mean: what they mean to `psql`.
//!
//! `prefer`, the default, and `require` encrypt, and trust any server. `verify-ca` and
//! `verify-full` check its certificate and its name, against `sslrootcert` or the system's roots.

use std::sync::Arc;

use pivotwell_protocol::{Error, Result, SqlState};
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

/// The URL without what the driver does not know, and the TLS that it asked for.
pub fn split_from(url: &str) -> Result<(String, MakeRustlsConnect)> {
    let (address, options) = url.split_once('?').unwrap_or((url, ""));
    let (mut kept, mut verify, mut roots) = (Vec::new(), false, None);
    for option in options.split('&').filter(|option| !option.is_empty()) {
        match option.split_once('=') {
            Some(("sslmode", "verify-ca" | "verify-full")) => {
                verify = true;
                kept.push("sslmode=require");
            }
            Some(("sslrootcert", path)) => {
                roots = Some(percent_encoding::percent_decode_str(path).decode_utf8_lossy());
            }
            _ => kept.push(option),
        }
    }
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
    let url =
        if kept.is_empty() { address.into() } else { format!("{address}?{}", kept.join("&")) };
    Ok((url, MakeRustlsConnect::new(builder.with_no_client_auth())))
}

fn trusted(file: Option<&str>) -> Result<RootCertStore> {
    let certificates = match file {
        None | Some("system") => rustls_native_certs::load_native_certs().certs,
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
