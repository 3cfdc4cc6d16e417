//! What each phone keeps of the claims that pass through it: the direction of the holder, and who waits.

use std::collections::VecDeque;

use hashlink::LinkedHashMap;
use serde::{Deserialize, Serialize};
use shardfeed_core::Instant;

use crate::LinkId;

/// The most claims in a table. The oldest make room.
pub(super) const MAX_CLAIM_COUNT: usize = 32_768;
/// The most probes that an entry passes on before a reply.
const MAX_PROBE_COUNT: usize = 256;

/// Names one round of claims of a channel. Only holders of the channel's key can compute it.
pub(in crate::router) type Token = [u8; 8];

/// A link, or `None` for this phone.
pub(super) type Port = Option<LinkId>;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::router) enum ClaimSignal {
    /// Travels toward the root until it meets an earlier claim.
    Claim,
    /// Travels toward a new parent, and says that the holder lies behind the sender.
    Held,
    /// Answers the first claim: its sender is the holder, and fetches.
    Grant,
    /// Answers a later claim. A `Reply` follows.
    Busy,
    /// Travels toward the holder.
    Request,
    /// The holder's sealed changes, or `None` if it has none or is unreachable.
    Reply(Option<Vec<u8>>),
    /// A nonce that travels toward the holder. If it returns, the directions form a cycle.
    Probe(u32),
}

impl ClaimSignal {
    pub(super) fn get_name(&self) -> &'static str {
        match self {
            Self::Claim => "claim",
            Self::Held => "held",
            Self::Grant => "grant",
            Self::Busy => "busy",
            Self::Request => "request",
            Self::Probe(_) => "probe",
            Self::Reply(Some(_)) => "reply",
            Self::Reply(None) => "failure",
        }
    }
}

struct Entry {
    /// The direction of the holder; `None` until the parent has answered.
    holder: Option<Port>,
    /// Another direction in which a holder has been announced. It replaces one that fails.
    alternative: Option<LinkId>,
    waiters: Vec<Port>,
    /// Whether a `Reply` is due from the holder's direction.
    is_requested: bool,
    /// Whether this phone has passed on a grant. A second one could make the holder's direction a cycle.
    has_granted: bool,
    /// The parents that got `Held`. Repeating it at each change of parent floods a tree that counts to
    /// its maximum depth, which delays the routes that would end the count.
    announced_links: Vec<LinkId>,
    /// The nonces of the probes that were passed on since the last reply.
    probe_nonces: Vec<u32>,
    expiry: Instant,
}

impl Entry {
    fn accepts_grant(&self) -> bool {
        (self.holder)
            .is_none_or(|holder| holder.is_some() && self.is_requested && !self.has_granted)
    }
}

#[derive(Default)]
pub(super) struct ClaimTable {
    /// In order of expiry.
    entries: LinkedHashMap<Token, Entry>,
    parent: Option<LinkId>,
    output: VecDeque<(Port, Token, ClaimSignal)>,
}

impl ClaimTable {
    pub(super) fn poll_output(&mut self) -> Option<(Port, Token, ClaimSignal)> {
        self.output.pop_front()
    }

    pub(super) fn get_holder(&self, token: &Token) -> Option<Port> {
        self.entries.get(token)?.holder
    }

    /// Makes this phone answer later requests, once it has what the holder had.
    pub(super) fn adopt_claim(&mut self, token: &Token) {
        if let Some(entry) = self
            .entries
            .get_mut(token)
            .filter(|entry| !entry.is_requested)
        {
            entry.holder = Some(None);
        }
    }

    pub(super) fn remove_expired(&mut self, now: Instant) {
        while (self.entries.front())
            .is_some_and(|(_, entry)| entry.expiry <= now || self.entries.len() > MAX_CLAIM_COUNT)
        {
            self.entries.pop_front();
        }
    }

    /// `expiry` applies if the signal creates an entry.
    pub(super) fn handle_signal(
        &mut self,
        source: Port,
        token: Token,
        signal: ClaimSignal,
        expiry: Instant,
    ) {
        let holder = self.entries.get(&token).map(|entry| entry.holder);
        match (signal, holder) {
            (ClaimSignal::Probe(nonce), _) if self.is_waiter(&token, source) => {
                self.forward_probe(token, nonce)
            }

            (signal @ (ClaimSignal::Claim | ClaimSignal::Request), Some(Some(holder)))
                if holder != source =>
            {
                self.output
                    .extend((signal == ClaimSignal::Claim).then_some((
                        source,
                        token,
                        ClaimSignal::Busy,
                    )));
                self.add_waiter(token, source);
                self.request_reply(token);
            }
            (ClaimSignal::Claim, Some(None)) => self.add_waiter(token, source),
            // The holder's direction has lost the claim, so it gets it again.
            (ClaimSignal::Claim, Some(Some(_))) => {
                self.add_waiter(token, source);
                self.answer_claims(token, source, true);
            }
            (ClaimSignal::Claim, None) => {
                let entry = Entry {
                    holder: None,
                    waiters: vec![source],
                    alternative: None,
                    is_requested: false,
                    has_granted: false,
                    announced_links: Vec::new(),
                    probe_nonces: Vec::new(),
                    expiry,
                };
                self.entries.insert(token, entry);
                self.forward_claim(token);
            }
            // The sender waits for a request that this phone has lost.
            (ClaimSignal::Probe(_), _) => {
                self.handle_signal(source, token, ClaimSignal::Request, expiry)
            }
            (ClaimSignal::Request, _) => {
                self.output
                    .push_back((source, token, ClaimSignal::Reply(None)))
            }
            (ClaimSignal::Held, None) => {
                let entry = Entry {
                    holder: Some(source),
                    waiters: Vec::new(),
                    alternative: None,
                    is_requested: false,
                    has_granted: false,
                    announced_links: Vec::new(),
                    probe_nonces: Vec::new(),
                    expiry,
                };
                self.entries.insert(token, entry);
                self.announce_holder(token, source);
            }
            (ClaimSignal::Held, Some(Some(holder))) if holder != source => {
                self.entries
                    .get_mut(&token)
                    .into_iter()
                    .for_each(|entry| entry.alternative = source);
            }
            // A claim that was repeated to a new parent may have been told to wait for its own grant.
            (ClaimSignal::Grant, Some(_)) if self.entries[&token].accepts_grant() => {
                self.grant_claim(token)
            }
            (ClaimSignal::Busy, Some(None)) if source == self.parent => {
                self.answer_claims(token, source, false)
            }
            // A reply has a lower priority than `Busy`, but may still arrive first.
            (ClaimSignal::Reply(sealed), Some(holder))
                if holder.unwrap_or(self.parent) == source =>
            {
                self.forward_reply(token, source, sealed)
            }
            _ => {}
        }
    }

    /// Tells a new parent of the holders and the unanswered claims. A village that returns over some seconds
    /// begins as many small trees.
    pub(super) fn set_parent(&mut self, parent: Option<LinkId>) {
        if std::mem::replace(&mut self.parent, parent) != parent {
            for (token, holder) in Vec::from_iter(
                self.entries
                    .iter()
                    .map(|(token, entry)| (*token, entry.holder)),
            ) {
                match holder {
                    Some(holder) => self.announce_holder(token, holder),
                    None => self.forward_claim(token),
                }
            }
        }
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        for entry in self.entries.values_mut() {
            entry.waiters.retain(|waiter| *waiter != Some(link));
            entry
                .alternative
                .take_if(|alternative| *alternative == link);
        }
        let entries = self
            .entries
            .iter()
            .filter(|(_, entry)| entry.holder == Some(Some(link)));
        for token in Vec::from_iter(entries.map(|(token, _)| *token)) {
            self.forward_reply(token, Some(link), None);
        }
    }

    fn announce_holder(&mut self, token: Token, holder: Port) {
        if let Some(parent) = self.parent.filter(|parent| Some(*parent) != holder)
            && let Some(entry) = self.entries.get_mut(&token)
            && !entry.announced_links.contains(&parent)
        {
            entry.announced_links.push(parent);
            self.output
                .push_back((self.parent, token, ClaimSignal::Held));
        }
    }

    fn is_waiter(&self, token: &Token, port: Port) -> bool {
        (self.entries.get(token)).is_some_and(|entry| entry.waiters.contains(&port))
    }

    /// Passes a probe on in the direction from which this phone awaits an answer. If it has passed before,
    /// that answer never comes.
    fn forward_probe(&mut self, token: Token, nonce: u32) {
        let Some(entry) = self.entries.get_mut(&token) else {
            return;
        };
        let direction = entry.holder.unwrap_or(self.parent);
        if entry.probe_nonces.contains(&nonce) {
            self.forward_reply(token, direction, None);
        } else if direction.is_some() && entry.probe_nonces.len() < MAX_PROBE_COUNT {
            entry.probe_nonces.push(nonce);
            self.output
                .push_back((direction, token, ClaimSignal::Probe(nonce)));
        }
    }

    fn add_waiter(&mut self, token: Token, port: Port) {
        if let Some(entry) = self
            .entries
            .get_mut(&token)
            .filter(|entry| !entry.waiters.contains(&port))
        {
            entry.waiters.push(port);
        }
    }

    fn forward_claim(&mut self, token: Token) {
        match self.parent {
            Some(_) => self
                .output
                .push_back((self.parent, token, ClaimSignal::Claim)),
            None => self.grant_claim(token),
        }
    }

    fn grant_claim(&mut self, token: Token) {
        match self
            .entries
            .get(&token)
            .and_then(|entry| entry.waiters.first())
        {
            Some(first) => self.answer_claims(token, *first, true),
            None => drop(self.entries.remove(&token)),
        }
    }

    /// Records the direction of the holder, which is a waiter with `is_granted` and the parent otherwise.
    fn answer_claims(&mut self, token: Token, holder: Port, is_granted: bool) {
        let Some(entry) = self.entries.get_mut(&token) else {
            return;
        };
        entry.waiters.retain(|waiter| *waiter != holder);
        (entry.holder, entry.is_requested) = (Some(holder), !is_granted);
        entry.has_granted |= is_granted;
        self.output
            .extend(is_granted.then_some((holder, token, ClaimSignal::Grant)));
        self.output.extend(
            entry
                .waiters
                .iter()
                .map(|waiter| (*waiter, token, ClaimSignal::Busy)),
        );
        self.request_reply(token);
    }

    fn request_reply(&mut self, token: Token) {
        if let Some(entry) = self.entries.get_mut(&token)
            && let Some(holder) = entry.holder.filter(|_| !entry.waiters.is_empty())
            && !std::mem::replace(&mut entry.is_requested, true)
        {
            self.output.push_back((holder, token, ClaimSignal::Request));
        }
    }

    fn forward_reply(&mut self, token: Token, source: Port, sealed: Option<Vec<u8>>) {
        let Some(entry) = self.entries.get_mut(&token) else {
            return;
        };
        (entry.holder, entry.is_requested) = (Some(source), false);
        entry.probe_nonces = Vec::new();
        if let Some(link) = entry.alternative.take_if(|_| sealed.is_none())
            && !entry.waiters.contains(&Some(link))
        {
            entry.holder = Some(Some(link));
            return self.request_reply(token);
        }
        let waiters = entry.waiters.drain(..).filter(|waiter| *waiter != source);
        self.output
            .extend(waiters.map(|waiter| (waiter, token, ClaimSignal::Reply(sealed.clone()))));
        if sealed.is_none() {
            self.entries.remove(&token);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_follows_a_holder_that_has_moved_to_another_link() {
        let (mut table, token) = (ClaimTable::default(), Token::default());
        let [old, waiter, new] = [1, 2, 3].map(|id| Some(LinkId(id)));
        table.handle_signal(old, token, ClaimSignal::Claim, Instant::ZERO);
        table.handle_signal(waiter, token, ClaimSignal::Claim, Instant::ZERO);
        table.handle_signal(new, token, ClaimSignal::Held, Instant::ZERO);
        table.output.clear();
        table.remove_link(LinkId(1));
        let reply = ClaimSignal::Reply(Some(vec![7]));
        table.handle_signal(new, token, reply.clone(), Instant::ZERO);
        assert_eq!(
            table.output,
            [(new, token, ClaimSignal::Request), (waiter, token, reply)]
        );
    }
}
