//! A community: an ordinary user whose public logs name its officers, relays and villages, and whose
//! cards enrol its members. Everything here is verified offline. See `docs/protocol/community.md`.

mod card;
mod channel;
mod credential;
mod group_offer;
mod record;
mod relay_code;
#[cfg(test)]
mod tests;

pub use card::{BatchSecret, Card, CardId, CardTerms, MAX_CARD_USES, ParseCardIdError, VillageKey};
pub use channel::{CHANNEL_PURPOSE, ChannelContent, MAX_NOTICE_CHARACTERS, URGENT_PURPOSE};
pub use credential::{Credential, HolderTag, MemberAttestation};
pub use group_offer::{GroupOffer, GroupOptIn};
pub use record::{
    Batch, CommunityState, CredentialStatus, Officer, Record, Relay, Retirement, TermHead,
    VersionedRecord, Village,
};

pub use relay_code::{RelayCode, RelayCodeUse};

/// The purpose of the logs that hold a community's [`Record`]s.
pub const COMMUNITY_PURPOSE: &str = "community.records";

/// The purpose of the empty entries with which an admin asks card holders to repeat their requests.
pub const REQUESTS_PURPOSE: &str = "community.requests";

const VILLAGE_PURPOSE_PREFIX: &str = "community.village.";

/// Returns the purpose of the logs that hold the sealed [`GroupOffer`]s of one village.
pub fn format_village_purpose(village_id: u32) -> String {
    format!("{VILLAGE_PURPOSE_PREFIX}{village_id}")
}

/// Whether no tombstone acts on a log with `purpose`. An erasure cannot be undone, and a node may get the
/// tombstone before the dismissal or revocation that voids it.
pub fn is_permanent_purpose(purpose: &str) -> bool {
    [COMMUNITY_PURPOSE, CHANNEL_PURPOSE, URGENT_PURPOSE].contains(&purpose)
        || (purpose.strip_prefix(VILLAGE_PURPOSE_PREFIX))
            .is_some_and(|id| id.parse::<u32>().is_ok())
}
