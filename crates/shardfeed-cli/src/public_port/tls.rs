//! The certificate files, which are read again when they are renewed.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::SystemTime;

use anyhow::{Context, Result};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};

type ModificationTimes = [Option<SystemTime>; 2];

pub(super) struct Certificates {
    /// The PEM files of the chain and of the private key.
    paths: [PathBuf; 2],
    state: Mutex<State>,
}

struct State {
    acceptor: TlsAcceptor,
    /// The times at the last read.
    times: ModificationTimes,
    /// Whether that read failed. A change of owner or mode can repair the files and keep their times.
    has_failed: bool,
}

impl Certificates {
    pub(super) fn load(paths: (PathBuf, PathBuf)) -> Result<Self> {
        let paths = paths.into();
        let state = Mutex::new(State {
            times: read_modification_times(&paths),
            acceptor: read_acceptor(&paths)?,
            has_failed: false,
        });
        Ok(Self { paths, state })
    }

    /// Keeps the previous certificate while the files are invalid, as in the middle of a renewal.
    pub(super) fn get_acceptor(&self) -> TlsAcceptor {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let times = read_modification_times(&self.paths);
        let has_changed = std::mem::replace(&mut state.times, times) != times;
        if std::mem::take(&mut state.has_failed) || has_changed {
            match read_acceptor(&self.paths) {
                Ok(acceptor) => state.acceptor = acceptor,
                Err(error) => {
                    state.has_failed = true;
                    if has_changed {
                        tracing::warn!("keeping the previous certificate: {error:#}");
                    }
                }
            }
        }
        state.acceptor.clone()
    }
}

fn read_modification_times(paths: &[PathBuf; 2]) -> ModificationTimes {
    paths.each_ref().map(|path| {
        path.metadata()
            .and_then(|metadata| metadata.modified())
            .ok()
    })
}

#[expect(
    deprecated,
    reason = "ring has no post-quantum key exchange, and neither have the links inside; the alternative adds a second C library"
)]
fn read_acceptor([chain_path, key_path]: &[PathBuf; 2]) -> Result<TlsAcceptor> {
    let chain = CertificateDer::pem_file_iter(chain_path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read tls_certificate {chain_path:?}"))?;
    let key = PrivateKeyDer::from_pem_file(key_path)
        .with_context(|| format!("cannot read tls_key {key_path:?}"))?;
    let config = ServerConfig::builder_with_provider(ring::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .with_context(|| {
            format!("{chain_path:?} and {key_path:?} are not a certificate and its key")
        })?;
    Ok(Arc::new(config).into())
}
