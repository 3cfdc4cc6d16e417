//! What relays report about themselves, and the office's page of them.

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::encode_value;
use shardfeed_core::community::{CommunityState, RelayCodeUse};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::tree::AuthorityProof;
use shardfeed_core::{Hash, UserId};
use shardfeed_store::Store;
use utoipa::ToSchema;

use crate::Result;
use crate::app::groups::AwaitedGroup;

shardfeed_store::define_tables! {
    /// The last report of each relay, and when it was made on this device's clock.
    const REPORTS: Table<UserId, (RelayReport, u64)> = ("volatile/relay reports/v1", Salvaged, User);
}

/// A relay reports every minute, so one that has been silent for this time is not known to run.
const SILENCE_MS: u64 = 5 * 60_000;
const MAX_REPORT_BYTES: usize = 1024;

/// The state of a relay, as it reports it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RelayStatus {
    /// Its release.
    pub version: String,
    /// The size of its database and files.
    pub used_bytes: u64,
    /// Its storage budget.
    pub budget_bytes: u64,
    /// Whether its disk is full.
    pub is_disk_full: bool,
    /// When its TLS certificate expires, in milliseconds since the Unix epoch. It is null if it has none,
    /// as behind a proxy.
    pub certificate_expires_at: Option<u64>,
    /// The connected devices.
    pub device_count: u64,
    /// The connected relays.
    pub relay_count: u64,
    /// The bytes that it sent per second since its previous report.
    pub sent_bytes_per_s: u64,
    /// The same for received bytes.
    pub received_bytes_per_s: u64,
    /// Whether backlogs wait for its uplink or processor.
    pub is_overloaded: bool,
    /// Whether it stores only members and admitted users.
    pub is_closed: bool,
    /// The connected peers with data that it refuses because of a size limit or quota.
    pub refused_for_space_count: u64,
    /// The connected peers with data of users whom it blocks or does not admit.
    pub refused_by_policy_count: u64,
    /// The groups that it mirrors, or has yet to hand over.
    pub mirror_group_count: u64,
    /// While it retires, up to 8 of those groups: the chats with the most members, then devices' settings.
    pub awaited_groups: Vec<AwaitedGroup>,
    /// While it retires, the successor if that is connected and holds all of its public entries.
    #[schema(value_type = Option<String>)]
    pub synced_successor_id: Option<UserId>,
}

/// What a relay signs.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct RelayReport {
    /// Greater than that of the relay's earlier reports.
    pub(crate) sequence: u64,
    pub(crate) status: RelayStatus,
    /// Until the relay is listed: its code, and its address or an empty one.
    pub(crate) application: Option<(RelayCodeUse, String)>,
}

impl RelayReport {
    pub(crate) fn compute_challenge(&self, community_id: &UserId) -> Hash {
        compute_hash(
            "shardfeed v1 relay report",
            &[&community_id.0, &encode_value(self)],
        )
    }
}

/// A report that any relay can pass on.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct SignedReport {
    pub(crate) report: RelayReport,
    pub(crate) proof: AuthorityProof,
}

impl SignedReport {
    /// Returns the relay that the report names, without verifying it.
    pub(crate) fn get_relay_id(&self) -> UserId {
        self.proof.certificate.root_entry.user_id
    }

    /// Whether the relay is listed, or names a code that is open. It checks no signature.
    pub(crate) fn is_expected(&self, state: &CommunityState) -> bool {
        let application = self.report.application.as_ref();
        state.relays.contains_key(&self.get_relay_id())
            || application.is_some_and(|(code, _)| state.relay_code_keys.contains(&code.key))
    }

    pub(crate) fn verify(&self, state: &CommunityState) -> bool {
        let (application, relay_id) = (self.report.application.as_ref(), self.get_relay_id());
        self.is_expected(state)
            && encode_value(&self.report).len() <= MAX_REPORT_BYTES
            && application.is_none_or(|(code, _)| code.is_bound_to(&relay_id))
            && (self
                .proof
                .verify(&self.report.compute_challenge(&state.community_id)))
            .is_ok()
    }
}

/// How far a relay's retirement is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RetirementState {
    /// It has not reported recently, so its state is unknown.
    WaitingForReport,
    /// It has not yet synced its public entries with the successor.
    WaitingForSuccessor,
    /// It still mirrors groups; see `awaited_groups`. Each moves when a device of an enrolled admin is online.
    WaitingForGroups,
    /// Devices are still connected to it.
    WaitingForDevices,
    /// Unplugging it loses nothing.
    SafeToUnplug,
}

/// A row of the page of relays.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct RelayOverview {
    /// The relay's identity.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// Its address, or null if nobody can dial it.
    pub address: Option<String>,
    /// Its last report, or null if none has reached this device.
    pub status: Option<RelayStatus>,
    /// When it made that report, on this device's clock, in milliseconds since the Unix epoch.
    pub last_contact_at: Option<u64>,
    /// Whether that was over 5 minutes ago, or never.
    pub is_silent: bool,
    /// The relay that replaces it, if it retires.
    #[schema(value_type = Option<String>)]
    pub successor_id: Option<UserId>,
    /// How far that is.
    pub retirement: Option<RetirementState>,
}

/// Stores the `report` that `relay_id` made at `made_at`, and returns whether it is new.
pub(super) fn save_report(
    store: &mut Store,
    relay_id: UserId,
    report: &RelayReport,
    made_at: u64,
) -> Result<bool> {
    let is_new =
        (store.get_row(REPORTS, &relay_id)?).is_none_or(|held| held.0.sequence < report.sequence);
    if is_new {
        store.put_row(REPORTS, &relay_id, &(report.clone(), made_at))?;
    }
    Ok(is_new)
}

pub(super) fn list_overviews(
    store: &Store,
    state: &CommunityState,
    wall_clock_ms: u64,
) -> Result<Vec<RelayOverview>> {
    let mut overviews = Vec::new();
    for (&user_id, relay) in &state.relays {
        let (report, last_contact_at) = store.get_row(REPORTS, &user_id)?.unzip();
        let status = report.map(|report| report.status);
        let is_silent =
            last_contact_at.is_none_or(|time| wall_clock_ms.abs_diff(time) > SILENCE_MS);
        let successor_id = state.find_successor(&user_id);
        let retirement = successor_id.map(|_| match status.as_ref().filter(|_| !is_silent) {
            None => RetirementState::WaitingForReport,
            Some(status) if status.synced_successor_id != successor_id => {
                RetirementState::WaitingForSuccessor
            }
            Some(status) if status.mirror_group_count > 0 => RetirementState::WaitingForGroups,
            Some(status) if status.device_count > 0 => RetirementState::WaitingForDevices,
            Some(_) => RetirementState::SafeToUnplug,
        });
        overviews.push(RelayOverview {
            user_id,
            address: Some(relay.address.clone()).filter(|address| !address.is_empty()),
            status,
            last_contact_at,
            is_silent,
            successor_id,
            retirement,
        });
    }
    overviews.sort_by(|left, right| left.address.cmp(&right.address));
    Ok(overviews)
}
