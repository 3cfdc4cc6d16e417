//! The certificate files, which are read again when they are renewed.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject};
use tokio_rustls::rustls::{client::verify_server_name, server::ParsedCertificate};
use x509_cert::der::Decode;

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

/// Returns the first certificate in `chain_path`, and the start and the end of its validity.
pub(super) fn read_certificate(
    chain_path: &Path,
) -> Result<(CertificateDer<'static>, Timestamp, Timestamp)> {
    let certificate =
        read_pem_items::<CertificateDer<'_>>("tls_certificate", chain_path)?.remove(0);
    let fields = x509_cert::Certificate::from_der(&certificate)
        .with_context(|| format!("tls_certificate {chain_path:?} is not an X.509 certificate"))?;
    let validity = fields.tbs_certificate().validity();
    let start = Timestamp::try_from(validity.not_before.to_system_time())?;
    let end = Timestamp::try_from(validity.not_after.to_system_time()).unwrap_or(Timestamp::MAX);
    Ok((certificate, start, end))
}

/// Returns why a browser would refuse the certificate in `chain_path` for `host` at `now`. It does
/// not check the issuer, which the members' devices may trust although this machine does not.
pub(super) fn list_certificate_problems(
    chain_path: &Path,
    host: Option<&str>,
    now: Timestamp,
) -> Result<Vec<String>> {
    let (certificate, start, end) = read_certificate(chain_path)?;
    let describe = |problem| format!("tls_certificate {chain_path:?} {problem}");
    let mut problems = Vec::new();
    if !(start..=end).contains(&now) {
        problems.push(describe(format!("is valid only from {start} to {end}")));
    }
    if let Some(host) = host {
        let name = ServerName::try_from(host.trim_matches(['[', ']']))?;
        if verify_server_name(&ParsedCertificate::try_from(&certificate)?, &name).is_err() {
            problems.push(describe(format!("is not valid for the host {host}")));
        }
    }
    Ok(problems)
}

/// Returns at least one item. A byte order mark would hide the first one from the parser.
fn read_pem_items<T: PemObject>(setting: &str, path: &Path) -> Result<Vec<T>> {
    let describe = || format!("cannot read {setting} {path:?}");
    let bytes = std::fs::read(path).with_context(describe)?;
    let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
    let items: Result<Vec<T>, _> = T::pem_slice_iter(text).collect();
    let items = items.with_context(describe)?;
    ensure!(
        !items.is_empty(),
        "{}: expected an unencrypted PEM file in UTF-8, with a -----BEGIN line of that kind",
        describe()
    );
    Ok(items)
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
    let chain = read_pem_items("tls_certificate", chain_path)?;
    let key = read_pem_items::<PrivateKeyDer<'_>>("tls_key", key_path)?.remove(0);
    let config = ServerConfig::builder_with_provider(ring::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .with_context(|| {
            format!("{chain_path:?} and {key_path:?} are not a certificate and its key")
        })?;
    Ok(Arc::new(config).into())
}
