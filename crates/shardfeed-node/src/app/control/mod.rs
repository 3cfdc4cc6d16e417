//! The control protocol, which passes membership logs and epoch keys to devices that have proved their
//! identity, and tells former members of their removal.

mod admission;
mod authorization;
mod bundle_keys;
mod key_uploads;
pub(crate) mod lost_removals;
mod message;
mod removal_checks;
mod secret_requests;
mod session;

pub(super) use self::admission::Transfer;
pub(super) use self::authorization::{BATCH_TARGET_BYTES, covers_operation};
pub(crate) use self::bundle_keys::BundleSeal;
pub(super) use self::key_uploads::KeyUploads;
pub(super) use self::message::{
    AuthorizationResult, BlindedHead, BlindedId, ControlMessage, Hello, blind_id,
    create_protocol_error,
};
#[cfg(test)]
pub(super) use self::message::{compute_challenge, compute_epoch_proof};
pub(super) use self::secret_requests::RequestDeadlines;
pub(super) use self::session::ControlSession;
#[cfg(test)]
pub(super) use self::session::{MAX_SESSION_BUFFER_BYTES, MAX_TOTAL_BUFFER_BYTES};
