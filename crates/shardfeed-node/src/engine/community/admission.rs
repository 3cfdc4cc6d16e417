//! Who is at the other end of a relay's link, and whether a closed relay serves it.
//!
//! The relay challenges a peer key once, and then remembers its user. A refusal limits storage, searches
//! and inbox messages, and never forwarding.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardfeed_core::community::{Credential, CredentialStatus};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::replica::Origin;
use shardfeed_core::tree::AuthorityProof;
use shardfeed_core::{DeviceId, Hash, PeerKey, UserId};
use shardfeed_store::Store;
use shardfeed_sync::{CircuitId, LinkId, LinkKind};

use super::CommunityMessage;
use crate::app::community::{AdmissionChanges, RelayMembers};
use crate::engine::{Engine, Output};
use crate::{Event, Result};

shardfeed_store::define_tables! {
    /// The admitted devices that have proved their identity to this relay.
    const PEER_DEVICES: Table<PeerKey, PeerDevice> = ("volatile/peer devices/v1", Salvaged, User);
    /// The key of each, so that a device takes one row however many keys it uses.
    const DEVICE_PEERS: Table<DeviceId, PeerKey> = ("volatile/device peers/v1", Salvaged, User);
}

/// Why a closed relay does not serve this device. It still forwards for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AdmissionRefusal {
    /// The user is neither a member of the relay's community nor on its admission list.
    NotMember,
    /// The relay lacks the community's record of the user's card.
    WaitingForCommunity,
    /// The card had been used, so the office has to approve this use.
    WaitingForApproval,
    /// The office has withdrawn the card or the membership.
    Withdrawn,
    /// The user has retired or revoked this device.
    DeviceRemoved,
}

/// A relay's request for a [`Proof`].
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Challenge {
    /// The community whose users answer.
    community_id: Option<UserId>,
    /// Whether any other user answers too, because the relay is closed.
    is_required: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Proof {
    authority: AuthorityProof,
    credential: Option<Credential>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct PeerDevice {
    user_id: UserId,
    device_id: DeviceId,
    /// The user's root head when the device was last found live. Reading a long root is slow.
    root_hash: Option<Hash>,
}

impl PeerDevice {
    fn check_liveness(&mut self, store: &mut Store) -> Result<bool> {
        let root_hash = store.get_root_head(&self.user_id)?.map(|head| head.hash());
        if root_hash != self.root_hash {
            let certificate = store.certify_device(&self.user_id, self.device_id)?;
            // A root that does not name the device yet has not removed it.
            let record = certificate.as_ref().and_then(|held| held.record());
            if record.is_some_and(|record| !record.status.is_live()) {
                return Ok(false);
            }
            self.root_hash = root_hash;
        }
        Ok(true)
    }
}

/// A relay's view of one link.
#[derive(Default)]
struct CheckedLink {
    device: Option<PeerDevice>,
    /// The last credential that it showed.
    credential: Option<Credential>,
    /// It is `None` until the first check, and for a relay that the operator pins.
    refusal: Option<AdmissionRefusal>,
    sent_challenge: Option<Challenge>,
    sent_refusal: Option<AdmissionRefusal>,
    /// Whether the relay dropped a request before the device was admitted.
    has_dropped_request: bool,
}

/// The view of the other end.
struct ChallengedLink {
    challenge: Challenge,
    /// The credential in the last proof, if one was sent.
    answer: Option<Option<Credential>>,
}

/// The admissions of this node's links, in both directions.
#[derive(Default)]
pub(super) struct LinkAdmissions {
    checked: BTreeMap<LinkId, CheckedLink>,
    links_by_user: BTreeSet<(UserId, LinkId)>,
    challenged: BTreeMap<LinkId, ChallengedLink>,
    refusals: BTreeMap<LinkId, AdmissionRefusal>,
}

impl LinkAdmissions {
    pub(super) fn remove_link(&mut self, link: LinkId) {
        if let Some(device) = self.checked.remove(&link).and_then(|held| held.device) {
            self.links_by_user.remove(&(device.user_id, link));
        }
        self.challenged.remove(&link);
        self.refusals.remove(&link);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.checked.is_empty() && self.challenged.is_empty()
    }

    pub(super) fn list_user_links(&self, user_id: UserId) -> Vec<LinkId> {
        let range = (user_id, LinkId(0))..=(user_id, LinkId(u64::MAX));
        (self.links_by_user.range(range).map(|(_, link)| *link)).collect()
    }

    /// Returns the user of the live and admitted device on `link`.
    pub(super) fn get_user_id(&self, link: LinkId) -> Option<UserId> {
        let checked = self
            .checked
            .get(&link)
            .filter(|held| held.refusal.is_none());
        Some(checked?.device?.user_id)
    }

    fn set_device(&mut self, link: LinkId, device: PeerDevice) {
        let checked = self.checked.entry(link).or_default();
        if let Some(previous) = checked.device.replace(device) {
            self.links_by_user.remove(&(previous.user_id, link));
        }
        self.links_by_user.insert((device.user_id, link));
    }
}

/// The key of the prover keeps one relay from returning another's proof.
fn compute_challenge(handshake_hash: &Hash, prover_key: &PeerKey) -> Hash {
    compute_hash(
        "shardfeed v1 relay admission",
        &[&handshake_hash.0, &prover_key.0],
    )
}

impl Engine {
    pub(super) fn is_closed_relay(&self) -> bool {
        self.app.config.is_relay && self.app.store.get_policy().admitted_only
    }

    /// Returns why the relay on `link` does not serve this node.
    pub(in crate::engine) fn get_admission_refusal(
        &self,
        link: LinkId,
    ) -> Option<AdmissionRefusal> {
        self.community.admissions.refusals.get(&link).copied()
    }

    fn is_link_served(&self, link: LinkId) -> bool {
        let checked = self.community.admissions.checked.get(&link);
        !self.is_closed_relay() || checked.is_some_and(|held| held.refusal.is_none())
    }

    /// Whether this relay takes a search from `link`, or an envelope for `recipient`. A user who waits for
    /// the office may write to it.
    pub(in crate::engine) fn admit_request(
        &mut self,
        link: LinkId,
        recipient: Option<UserId>,
    ) -> bool {
        if self.is_link_served(link) {
            return true;
        }
        let office_id = self.community.get_community_id();
        let Some(checked) = self.community.admissions.checked.get_mut(&link) else {
            return false;
        };
        let is_admitted = checked.refusal == Some(AdmissionRefusal::WaitingForApproval)
            && recipient.is_some_and(|user_id| Some(user_id) == office_id);
        checked.has_dropped_request |= !is_admitted;
        is_admitted
    }

    /// Lets the session on `circuit` add envelopes, if the circuit arrives on a link that may.
    pub(in crate::engine) fn admit_circuit(&mut self, circuit: CircuitId) {
        if self.is_closed_relay() {
            let link = self.router.find_circuit_link(circuit);
            let is_served = link.is_some_and(|link| self.is_link_served(link));
            let origin = self.channels.tunnels.get_session(circuit).into();
            self.app.store.set_envelope_source(origin, is_served);
        }
    }

    /// Decides again whether this relay serves `link`, and tells the peer of a change.
    pub(super) fn check_admission(&mut self, link: LinkId) -> Result<()> {
        let (state, is_closed) = (self.community.get_state(), self.is_closed_relay());
        let Some(peer) = self.connections.get_peer(link).cloned() else {
            return Ok(());
        };
        let (admissions, store) = (&mut self.community.admissions, &mut self.app.store);
        let is_new = !admissions.checked.contains_key(&link);
        if !self.app.config.is_relay || is_new && state.is_none() && !is_closed {
            return Ok(());
        }
        if is_new && let Some(device) = store.get_row(PEER_DEVICES, &peer.key)? {
            admissions.set_device(link, device);
        }
        let mut checked = admissions.checked.remove(&link).unwrap_or_default();
        let result = self.find_refusal(peer.key, &mut checked);
        let (refusal, is_member) = *result
            .as_ref()
            .unwrap_or(&(Some(AdmissionRefusal::NotMember), false));
        checked.refusal = refusal.filter(|_| peer.kind != LinkKind::Backhaul);
        let is_served = checked.refusal.is_none();
        for origin in [Origin::Link(link.0), Origin::Multicast(link.0)] {
            self.app.store.set_envelope_source(origin, is_served);
        }
        let challenge = Challenge {
            community_id: state.map(|state| state.community_id),
            is_required: is_closed && !is_served,
        };
        let challenge = Some(challenge).filter(|held| {
            !is_member
                && peer.kind != LinkKind::Direct
                && (held.is_required || held.community_id.is_some())
        });
        if std::mem::replace(&mut checked.sent_challenge, challenge) != challenge
            && let Some(challenge) = challenge
        {
            self.send_community_message(link, CommunityMessage::Challenge(challenge));
        }
        let refusal = (checked.refusal).filter(|_| is_closed && checked.device.is_some());
        let has_dropped_request = is_served && std::mem::take(&mut checked.has_dropped_request);
        if std::mem::replace(&mut checked.sent_refusal, refusal) != refusal || has_dropped_request {
            self.send_community_message(link, CommunityMessage::Refusal(refusal));
        }
        self.community.admissions.checked.insert(link, checked);
        result.map(drop)
    }

    /// Also returns whether the relay needs no credential of the user.
    fn find_refusal(
        &mut self,
        peer_key: PeerKey,
        checked: &mut CheckedLink,
    ) -> Result<(Option<AdmissionRefusal>, bool)> {
        let Some(device) = &mut checked.device else {
            return Ok((Some(AdmissionRefusal::NotMember), false));
        };
        if !device.check_liveness(&mut self.app.store)? {
            return Ok((Some(AdmissionRefusal::DeviceRemoved), true));
        }
        let (user_id, can_write) = (device.user_id, !self.app.store.is_disk_nearly_full());
        let (mut status, mut is_member) = (None, false);
        if let Some(state) = &self.community.get_state() {
            let (store, mut changes) = (&mut self.app.store, AdmissionChanges::default());
            let mut members = RelayMembers { store, state };
            if let Some(credential) = checked.credential.as_ref().filter(|_| can_write) {
                status = Some(members.accept_credential(user_id, credential, &mut changes)?);
            }
            is_member = members.contains_user(&user_id)?;
            self.apply_admission_changes(&changes)?;
        }
        let store = &mut self.app.store;
        if store.is_blocked(&user_id)? || !store.is_admitted(&user_id)? {
            let refusal = match status {
                Some(CredentialStatus::UnknownBatch) => AdmissionRefusal::WaitingForCommunity,
                Some(CredentialStatus::Unapproved) => AdmissionRefusal::WaitingForApproval,
                Some(CredentialStatus::Withdrawn) => AdmissionRefusal::Withdrawn,
                _ => AdmissionRefusal::NotMember,
            };
            return Ok((Some(refusal), is_member));
        }
        if can_write && store.get_row(PEER_DEVICES, &peer_key)? != Some(*device) {
            if let Some(previous_key) = store.get_row(DEVICE_PEERS, &device.device_id)? {
                store.delete_row(PEER_DEVICES, &previous_key)?;
            }
            store.put_row(DEVICE_PEERS, &device.device_id, &peer_key)?;
            store.put_row(PEER_DEVICES, &peer_key, device)?;
        }
        Ok((None, is_member))
    }

    pub(super) fn handle_proof(&mut self, link: LinkId, proof: Proof) -> Result<()> {
        let admissions = &mut self.community.admissions;
        let Some(peer) =
            (self.connections.get_peer(link)).filter(|_| admissions.checked.contains_key(&link))
        else {
            return Ok(());
        };
        match (proof.authority).verify(&compute_challenge(&peer.handshake_hash, &peer.key)) {
            Ok(authority) => {
                let device = PeerDevice {
                    user_id: authority.user_id,
                    device_id: authority.device_id,
                    root_hash: None,
                };
                admissions.set_device(link, device);
                (admissions.checked.entry(link).or_default()).credential = proof.credential;
                self.check_admission(link)?;
                self.request_members(link)
            }
            Err(error) => {
                self.reject_link(link, &error);
                Ok(())
            }
        }
    }

    pub(super) fn handle_challenge(&mut self, link: LinkId, challenge: Challenge) -> Result<()> {
        // A device names its user only to the relays that the user chose.
        if (self.connections.get_peer(link)).is_some_and(|peer| peer.kind.is_peer_relay()) {
            let answer = None;
            (self.community.admissions.challenged)
                .insert(link, ChallengedLink { challenge, answer });
        }
        self.answer_challenges()
    }

    /// Sends a proof on each challenged link that lacks one with this user's present credential.
    pub(super) fn answer_challenges(&mut self) -> Result<()> {
        let links = Vec::from_iter(self.community.admissions.challenged.keys().copied());
        if links.is_empty() || !self.app.is_device_linked() {
            return Ok(());
        }
        let (own_id, own_credential) = (
            self.community.get_community_id(),
            self.app.read_own_credential()?,
        );
        let own_key = self.get_peer_key();
        for link in links {
            if let Some(challenged) = self.community.admissions.challenged.get_mut(&link)
                && let Some(peer) = self.connections.get_peer(link)
                && let is_own =
                    own_id.is_some_and(|id| challenged.challenge.community_id == Some(id))
                && (is_own || challenged.challenge.is_required)
                && let credential = own_credential.clone().filter(|_| is_own)
                && challenged.answer.replace(credential.clone()).as_ref() != Some(&credential)
            {
                let challenge = compute_challenge(&peer.handshake_hash, &own_key);
                let authority = self.app.prove_authority(&challenge)?;
                let proof = Proof {
                    authority,
                    credential,
                };
                self.send_community_message(link, CommunityMessage::Proof(proof.into()));
            }
        }
        Ok(())
    }

    pub(super) fn handle_refusal(&mut self, link: LinkId, refusal: Option<AdmissionRefusal>) {
        let refusals = &mut self.community.admissions.refusals;
        match refusal {
            Some(refusal) => _ = refusals.insert(link, refusal),
            None => _ = refusals.remove(&link),
        }
        let is_uplink =
            (self.connections.get_peer(link)).is_some_and(|peer| peer.kind == LinkKind::Uplink);
        if is_uplink && matches!(refusal, None | Some(AdmissionRefusal::WaitingForApproval)) {
            self.app.repeat_refused_envelopes();
        }
        if is_uplink && refusal.is_none() {
            self.send_open_directory_queries(link);
        }
        self.outputs.push_back(Output::Event(Event::Peers));
    }
}
