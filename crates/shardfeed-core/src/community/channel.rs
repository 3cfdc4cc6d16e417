//! The entries of official channels. Each officer writes them to its own logs.

use serde::{Deserialize, Serialize};

use crate::{Hash, UserId};

/// The purpose of an officer's ordinary official posts.
pub const CHANNEL_PURPOSE: &str = "community.channel";
/// The purpose of an officer's urgent notices. The log holds nothing else, so its prefix stays short.
pub const URGENT_PURPOSE: &str = "community.urgent";
/// The longest text of an urgent notice, in characters.
pub const MAX_NOTICE_CHARACTERS: usize = 500;

/// The content of an entry with [`CHANNEL_PURPOSE`] or [`URGENT_PURPOSE`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelContent {
    /// The community.
    pub community_id: UserId,
    /// The [`Officer::term`](super::Officer::term) in which it was written, or 0 for the office. A later
    /// appointment therefore gives earlier entries no authority.
    pub term: u64,
    /// The village, or `None` for the whole community.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub village_id: Option<u32>,
    /// The text.
    pub text: String,
    /// For a warning, the end of its validity on the author's clock, in milliseconds since the Unix epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<u64>,
    /// For an all-clear, the entry of the warning that it ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning_id: Option<Hash>,
}
