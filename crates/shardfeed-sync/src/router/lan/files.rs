//! Claims of files. They leave the same trail as those of channels, but get no reply: the file's
//! queries follow the trail to the claimant, which passes the blocks on as they arrive.

use shardfeed_core::Instant;

use super::table::{ClaimSignal, Token};
use crate::LinkId;
use crate::files::FileTag;
use crate::router::Router;

/// Starts the token of every file. A channel's token that starts with it by chance gets no failure
/// from a phone that has forgotten its round, which the claim's timeout covers.
const FILE_TOKEN_PREFIX: [u8; 2] = *b"fi";

fn compute_token(tag: FileTag) -> Token {
    std::array::from_fn(|index| *FILE_TOKEN_PREFIX.get(index).unwrap_or(&tag.0.0[index]))
}

pub(super) fn is_file_token(token: &Token) -> bool {
    token.starts_with(&FILE_TOKEN_PREFIX)
}

impl Router {
    /// Asks which phone of the LAN fetches the file `tag`. Without a LAN, this phone does at once.
    pub fn claim_file(&mut self, now: Instant, tag: FileTag) {
        self.now = now;
        self.lan.remove_expired(now);
        if !self.lan.tree.is_empty() && !self.is_file_claim_answered(tag) {
            (self.lan).handle_signal(now, None, compute_token(tag), ClaimSignal::Claim);
            self.flush_claims();
        }
    }

    /// Whether [`Self::find_file_claimant`] has the answer to a claim of the file `tag`.
    pub fn is_file_claim_answered(&self, tag: FileTag) -> bool {
        self.lan.tree.is_empty() || self.lan.table.get_holder(&compute_token(tag)).is_some()
    }

    /// Returns the link toward another phone that has claimed the file `tag`. If this phone knows of no claim,
    /// that is the link to its parent in the LAN's tree.
    pub fn find_file_claimant(&self, tag: FileTag) -> Option<LinkId> {
        (self.lan.table.get_holder(&compute_token(tag))).unwrap_or(self.lan.tree.get_parent())
    }
}
