//! Linking a new device with a code.
//!
//! The code keys a private channel. Over a circuit of that channel the new device sends its public
//! keys; the primary links them, and answers with the account keys and a proof of who it is.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::{EncryptionKey, Signature, VerifyingKey, compute_hash};
use shardfeed_core::tree::{AuthorityProof, RootOperation};
use shardfeed_core::{DeviceId, Hash, Topic};
use shardfeed_sync::CircuitId;

use super::LinkCode;
use super::state::{Account, Credential};
use crate::app::{Action, CircuitInput, Service};
use crate::{App, Error, Event, Result};

shardfeed_store::define_tables! {
    /// The id of the last code that the primary refused as used.
    const USED_ENROLLMENT_CODE: Table<(), Hash> = ("volatile/used link code", Derived, User);
}

/// The running time of the primary device after which a link code expires.
pub const LINK_CODE_LIFETIME: Duration = Duration::from_hours(1);
/// The number of link codes that a device keeps. A further code replaces a used one, or else the oldest.
pub const MAX_LINK_CODES: usize = 32;

/// The two sides report different digests, which makes the network connect them.
const ISSUER_DIGEST: Hash = Hash([1; 32]);
const NEW_DEVICE_DIGEST: Hash = Hash([2; 32]);
/// The issuer's digest while it cannot write the root. Its change makes the network connect them again.
const BLOCKED_ISSUER_DIGEST: Hash = Hash([3; 32]);

/// A code that this device issued.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct IssuedCode {
    code: LinkCode,
    remaining_time: Duration,
    /// The device that used the code. It may ask again, because the answer can be lost.
    linked_device_id: Option<DeviceId>,
}

#[derive(Serialize, Deserialize)]
enum PairingMessage {
    Request(EnrollmentRequest),
    Grant(Account, Box<AuthorityProof>),
    CodeUsed,
}

#[derive(Serialize, Deserialize)]
struct EnrollmentRequest {
    device_id: DeviceId,
    encryption_key: EncryptionKey,
    signature: Signature,
}

fn hash_request(handshake_hash: &Hash, encryption_key: &EncryptionKey) -> Hash {
    compute_hash(
        "shardfeed v1 pairing request",
        &[&handshake_hash.0, &encryption_key.0],
    )
}

fn hash_grant(handshake_hash: &Hash) -> Hash {
    compute_hash("shardfeed v1 pairing grant", &[&handshake_hash.0])
}

fn reject_message(reason: impl std::fmt::Display) -> Error {
    Error::InvalidArgument(format!("invalid pairing message: {reason}"))
}

impl App {
    /// Issues a code with which one new device joins this user within [`LINK_CODE_LIFETIME`].
    pub fn create_link_code(&mut self) -> Result<LinkCode> {
        self.require_primary()?;
        let code = LinkCode::generate(self.get_user_id(), &mut self.rng);
        let issued_codes = &mut self.identity.record.issued_codes;
        issued_codes.push(IssuedCode {
            code: code.clone(),
            remaining_time: LINK_CODE_LIFETIME,
            linked_device_id: None,
        });
        if issued_codes.len() > MAX_LINK_CODES {
            let used_index = issued_codes
                .iter()
                .position(|issued| issued.linked_device_id.is_some());
            let replaced = issued_codes.remove(used_index.unwrap_or(0));
            self.close_pairing_channel(&replaced.code);
        }
        self.save_identity()?;
        self.update_issued_channels();
        Ok(code)
    }

    /// Whether this device cannot link because another device has used its link code.
    pub fn is_link_code_used(&self) -> Result<bool> {
        let Credential::LinkCode(code) = &self.identity.record.credential else {
            return Ok(false);
        };
        Ok(self.store.get_row(USED_ENROLLMENT_CODE, &())? == Some(code.compute_id()))
    }

    pub(super) fn start_pairing(&mut self) {
        self.update_issued_channels();
        if let Ok(code) = self.get_pending_code() {
            self.open_pairing_channel(&code, NEW_DEVICE_DIGEST);
        }
    }

    /// Opens the channel of each issued code, or updates its digest.
    pub(super) fn update_issued_channels(&mut self) {
        let issued_codes = self.identity.record.issued_codes.iter();
        for code in Vec::from_iter(issued_codes.map(|issued| issued.code.clone())) {
            let digest = match self.require_primary().and(self.require_current_root()) {
                Ok(()) => ISSUER_DIGEST,
                Err(_) => BLOCKED_ISSUER_DIGEST,
            };
            self.open_pairing_channel(&code, digest);
        }
    }

    pub(super) fn expire_enrollment_codes(&mut self, elapsed_time: Duration) {
        let expired = self.identity.record.issued_codes.extract_if(.., |issued| {
            issued.remaining_time = issued.remaining_time.saturating_sub(elapsed_time);
            issued.remaining_time.is_zero()
        });
        for issued in expired.collect::<Vec<_>>() {
            self.close_pairing_channel(&issued.code);
        }
    }

    pub(in crate::app) fn handle_pairing_circuit(
        &mut self,
        circuit: CircuitId,
        code_id: Hash,
        input: CircuitInput,
    ) -> Result<()> {
        match input {
            CircuitInput::Opened { handshake_hash, .. } => {
                self.identity
                    .pairing_circuits
                    .insert(circuit, handshake_hash);
                if self.identity.record.get_account().is_none() {
                    self.send_enrollment_request(circuit, &handshake_hash);
                }
            }
            CircuitInput::Message(bytes) => {
                let handshake_hash = self
                    .identity
                    .pairing_circuits
                    .remove(&circuit)
                    .ok_or_else(|| reject_message("a circuit carries one message each way"))?;
                match decode_value(&bytes).map_err(reject_message)? {
                    PairingMessage::Request(request) => {
                        let answer =
                            self.answer_enrollment_request(code_id, &request, &handshake_hash)?;
                        self.push_action(Action::SendCircuit {
                            circuit,
                            message: encode_value(&answer),
                        });
                    }
                    PairingMessage::Grant(account, proof) => {
                        self.accept_grant(account, &proof, &handshake_hash)?
                    }
                    PairingMessage::CodeUsed => {
                        let code = self.get_pending_code()?;
                        self.close_pairing_channel(&code);
                        self.store
                            .put_row(USED_ENROLLMENT_CODE, &(), &code.compute_id())?;
                        self.push_action(Action::Emit(Event::Devices));
                        tracing::error!(
                            "another device has used this link code; restart with a new code"
                        );
                    }
                }
                self.push_action(Action::CloseCircuit {
                    circuit,
                    failed: false,
                });
            }
            CircuitInput::Writable => {}
            CircuitInput::Closed => _ = self.identity.pairing_circuits.remove(&circuit),
        }
        Ok(())
    }

    fn open_pairing_channel(&mut self, code: &LinkCode, digest: Hash) {
        let service = Service::Pairing(code.compute_id());
        self.push_action(Action::SetService {
            service,
            key: code.derive_key(),
            digest,
        });
        if digest == NEW_DEVICE_DIGEST {
            self.push_action(Action::PrioritizeService(service));
        }
    }

    fn close_pairing_channel(&mut self, code: &LinkCode) {
        self.push_action(Action::RemoveService(Service::Pairing(code.compute_id())));
    }

    fn get_pending_code(&self) -> Result<LinkCode> {
        match &self.identity.record.credential {
            Credential::LinkCode(code) => Ok(code.clone()),
            Credential::Account(_) => Err(reject_message("this device is already paired")),
        }
    }

    fn send_enrollment_request(&mut self, circuit: CircuitId, handshake_hash: &Hash) {
        let device = &self.identity.device;
        let encryption_key = device.derive_encryption_key();
        let request = EnrollmentRequest {
            device_id: device.device_id(),
            encryption_key,
            signature: device
                .signing_key()
                .sign_hash(&hash_request(handshake_hash, &encryption_key)),
        };
        self.push_action(Action::SendCircuit {
            circuit,
            message: encode_value(&PairingMessage::Request(request)),
        });
    }

    fn answer_enrollment_request(
        &mut self,
        code_id: Hash,
        request: &EnrollmentRequest,
        handshake_hash: &Hash,
    ) -> Result<PairingMessage> {
        let &EnrollmentRequest {
            device_id,
            encryption_key,
            signature,
        } = request;
        VerifyingKey::from(device_id)
            .verify_hash(&hash_request(handshake_hash, &encryption_key), &signature)
            .and_then(|()| encryption_key.validate())
            .map_err(reject_message)?;
        let issued_codes = &self.identity.record.issued_codes;
        let index = issued_codes
            .iter()
            .position(|issued| issued.code.compute_id() == code_id)
            .ok_or_else(|| reject_message("this device has no such link code"))?;
        if issued_codes[index].linked_device_id.is_none() {
            // A rollback forgets that the code was used, and the link then returns from a peer.
            let linked = self.identity.root.get_device(&device_id);
            if linked.is_some_and(|device| device.status.is_live()) {
                self.require_primary()?;
            } else {
                self.append_root_entry(RootOperation::EnrollDevice(device_id, encryption_key))?;
            }
            self.identity.record.issued_codes[index].linked_device_id = Some(device_id);
            self.save_identity()?;
            self.publish_snapshot(device_id)?;
            tracing::info!(%device_id, "linked a new device");
        }
        let record = &self.identity.record;
        let is_live = self
            .identity
            .root
            .get_device(&device_id)
            .is_some_and(|device| device.status.is_live());
        Ok(match record.get_account() {
            Some(account)
                if is_live && record.issued_codes[index].linked_device_id == Some(device_id) =>
            {
                PairingMessage::Grant(
                    account.clone(),
                    self.prove_authority(&hash_grant(handshake_hash))?.into(),
                )
            }
            _ => PairingMessage::CodeUsed,
        })
    }

    /// The proof stops another holder of the code from supplying account keys that it knows.
    fn accept_grant(
        &mut self,
        account: Account,
        proof: &AuthorityProof,
        handshake_hash: &Hash,
    ) -> Result<()> {
        let authority = proof
            .verify(&hash_grant(handshake_hash))
            .map_err(reject_message)?;
        if authority.user_id != self.get_user_id() {
            return Err(reject_message(format!(
                "the grant is from user {}",
                authority.user_id
            )));
        }
        self.complete_pairing(account)
    }

    /// Stores the `account` keys of a grant or a keyring entry, whichever arrives first.
    pub(super) fn complete_pairing(&mut self, account: Account) -> Result<()> {
        let Ok(code) = self.get_pending_code() else {
            return Ok(());
        };
        self.identity.record.credential = Credential::Account(account);
        self.save_identity()?;
        self.close_pairing_channel(&code);
        self.start_groups()?;
        // The follows and groups come from there.
        if let Some(group_id) = self.get_own_devices_group_id() {
            self.push_action(Action::PrioritizeTopic(Topic::Group(group_id)));
        }
        self.save_decryption_key()?;
        self.publish_stored_settings()
    }
}
