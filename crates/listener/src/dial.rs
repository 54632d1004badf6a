//! Connects to a port for clients, as the shell and the gateway do.

use std::io;
use std::path::Path;
use std::sync::Arc;

use pivotwell_transport::certificates::crypto_for_clients;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tokio_util::either::Either;

use crate::{is_local, set_options};

pub type Dialled = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// A password never leaves this machine unencrypted, nor goes to a server that is not verified.
/// `authority` signs the server's certificate, unless one that the system trusts does.
pub async fn dial(
    host: &str,
    port: u16,
    needs_tls: bool,
    authority: Option<&Path>,
    protocol: &[u8],
) -> io::Result<Dialled> {
    let socket = TcpStream::connect((host, port)).await?;
    set_options(&socket)?;
    if !needs_tls && is_local(socket.peer_addr()?.ip()) {
        return Ok(Either::Left(socket));
    }
    let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    let secured = connector(authority, protocol)?.connect(name, socket).await;
    let failed = |cause: io::Error| io::Error::new(cause.kind(), format!("TLS failed: {cause}"));
    Ok(Either::Right(Box::new(secured.map_err(failed)?)))
}

fn connector(authority: Option<&Path>, protocol: &[u8]) -> io::Result<TlsConnector> {
    let trusted =
        match authority {
            Some(file) => CertificateDer::pem_file_iter(file).and_then(Iterator::collect).map_err(
                |cause| io::Error::other(format!("could not read {}: {cause}", file.display())),
            )?,
            None => rustls_native_certs::load_native_certs().certs,
        };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(trusted);
    let mut config = ClientConfig::builder_with_provider(crypto_for_clients())
        .with_safe_default_protocol_versions()
        .map_err(io::Error::other)?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![protocol.into()];
    Ok(Arc::new(config).into())
}
