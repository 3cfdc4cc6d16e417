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

/// Returns the purpose of the logs that hold the sealed [`GroupOffer`]s of one village.
pub fn format_village_purpose(village_id: u32) -> String {
    format!("community.village.{village_id}")
}
