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
    /// Travels like a claim, but is never granted. `Busy` follows once there is a holder.
    Watch,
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
            Self::Watch => "watch",
            Self::Reply(Some(_)) => "reply",
            Self::Reply(None) => "failure",
        }
    }
}

/// How a phone learns the direction of the holder.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Answer {
    /// It passes the grant to a waiter.
    Grant,
    /// The parent says so, and will send the reply.
    Busy,
    /// A new child says so.
    Held,
}

#[derive(Default)]
struct Entry {
    /// The direction of the holder; `None` until the parent has answered.
    holder: Option<Port>,
    /// Another direction in which a holder has been announced. It replaces one that fails.
    alternative: Option<LinkId>,
    waiters: Vec<Port>,
    /// The ports that become waiters once there is a holder.
    watchers: Vec<Port>,
    /// The ports that have been sent the last reply. Their probes have crossed it.
    served: Vec<Port>,
    /// Whether the present parent has got `Watch`.
    is_watched: bool,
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
    fn set_holder(&mut self, holder: Port) {
        self.holder = Some(holder);
        for watcher in std::mem::take(&mut self.watchers) {
            if !self.waiters.contains(&watcher) {
                self.waiters.push(watcher);
            }
        }
        self.waiters.retain(|waiter| *waiter != holder);
    }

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
    /// Whether watches are held back, because the parent has just changed.
    is_parent_new: bool,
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
        // An entry that only has watchers counts as absent.
        let holder = (self.entries.get(&token))
            .filter(|entry| entry.holder.is_some() || !entry.waiters.is_empty())
            .map(|entry| entry.holder);
        match (signal, holder) {
            (ClaimSignal::Watch, Some(Some(holder))) if holder != source => {
                self.handle_signal(source, token, ClaimSignal::Claim, expiry)
            }
            (ClaimSignal::Watch, None | Some(None)) => {
                let entry = (self.entries.entry(token)).or_insert_with(|| Entry {
                    expiry,
                    ..Entry::default()
                });
                if !entry.watchers.contains(&source) {
                    entry.watchers.push(source);
                }
                self.forward_watch(token);
            }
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
                self.answer_claims(token, source, Answer::Grant);
            }
            (ClaimSignal::Claim, None) => {
                self.renew_entry(token, expiry).waiters.push(source);
                self.forward_claim(token);
            }
            (ClaimSignal::Probe(_), Some(_)) if self.entries[&token].served.contains(&source) => {}
            // The sender waits for a request that this phone has lost.
            (ClaimSignal::Probe(_), _) => {
                self.handle_signal(source, token, ClaimSignal::Request, expiry)
            }
            (ClaimSignal::Request, _) => {
                self.output
                    .push_back((source, token, ClaimSignal::Reply(None)))
            }
            (ClaimSignal::Held, None) => {
                self.renew_entry(token, expiry);
                self.answer_claims(token, source, Answer::Held);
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
            (ClaimSignal::Busy, None | Some(None)) if source == self.parent => {
                self.answer_claims(token, source, Answer::Busy)
            }
            // A reply has a lower priority than `Busy`, but may still arrive first.
            (ClaimSignal::Reply(sealed), holder)
                if holder.flatten().unwrap_or(self.parent) == source =>
            {
                self.forward_reply(token, source, sealed)
            }
            _ => {}
        }
    }

    /// Tells a new parent of the holders and the unanswered claims. A village that returns over some seconds
    /// begins as many small trees. Returns whether the parent has changed.
    pub(super) fn set_parent(&mut self, parent: Option<LinkId>) -> bool {
        let has_changed = std::mem::replace(&mut self.parent, parent) != parent;
        if has_changed {
            self.is_parent_new = true;
            let states = self.entries.iter_mut().map(|(token, entry)| {
                entry.is_watched = false;
                (*token, entry.holder, entry.waiters.is_empty())
            });
            for (token, holder, is_unclaimed) in Vec::from_iter(states) {
                match holder {
                    Some(holder) => self.announce_holder(token, holder),
                    None if is_unclaimed => {}
                    None => self.forward_claim(token),
                }
            }
        }
        has_changed
    }

    /// Sends the watches that a change of parent has held back. There are too many to follow each change.
    pub(super) fn confirm_parent(&mut self) {
        self.is_parent_new = false;
        for token in Vec::from_iter(self.entries.keys().copied()) {
            self.forward_watch(token);
        }
    }

    /// Ends the watches of a neighbour that is no longer a child.
    pub(super) fn remove_watcher(&mut self, link: LinkId) {
        for entry in self.entries.values_mut() {
            entry.watchers.retain(|watcher| *watcher != Some(link));
        }
    }

    fn forward_watch(&mut self, token: Token) {
        if let Some(entry) = self.entries.get_mut(&token)
            && self.parent.is_some()
            && !(self.is_parent_new || entry.watchers.is_empty())
            && !std::mem::replace(&mut entry.is_watched, true)
        {
            self.output
                .push_back((self.parent, token, ClaimSignal::Watch));
        }
    }

    /// Returns the entry of a token that gets its first claim or holder.
    fn renew_entry(&mut self, token: Token, expiry: Instant) -> &mut Entry {
        let entry = self.entries.remove(&token).unwrap_or_default();
        self.entries
            .entry(token)
            .or_insert(Entry { expiry, ..entry })
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.remove_watcher(link);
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
            Some(first) => self.answer_claims(token, *first, Answer::Grant),
            None => drop(self.entries.remove(&token)),
        }
    }

    /// Records the direction of the holder, and tells the ports that wait.
    fn answer_claims(&mut self, token: Token, holder: Port, answer: Answer) {
        let Some(entry) = self.entries.get_mut(&token) else {
            return;
        };
        let is_granted = answer == Answer::Grant;
        entry.set_holder(holder);
        entry.is_requested = answer == Answer::Busy;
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
        entry.set_holder(source);
        entry.is_requested = false;
        entry.probe_nonces = Vec::new();
        if let Some(link) = entry.alternative.take_if(|_| sealed.is_none())
            && !entry.waiters.contains(&Some(link))
        {
            entry.holder = Some(Some(link));
            return self.request_reply(token);
        }
        entry.served.retain(|port| !entry.waiters.contains(port));
        entry.served.extend(&entry.waiters);
        let waiters = entry.waiters.drain(..);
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
    fn a_probe_that_crosses_the_reply_requests_no_second_one() {
        let (mut table, token) = (ClaimTable::default(), Token::default());
        let [holder, waiter] = [1, 2].map(|id| Some(LinkId(id)));
        table.handle_signal(holder, token, ClaimSignal::Claim, Instant::ZERO);
        table.handle_signal(waiter, token, ClaimSignal::Claim, Instant::ZERO);
        let reply = ClaimSignal::Reply(Some(vec![7]));
        table.handle_signal(holder, token, reply, Instant::ZERO);
        table.output.clear();
        table.handle_signal(waiter, token, ClaimSignal::Probe(1), Instant::ZERO);
        assert_eq!(table.output, []);
        table.handle_signal(waiter, token, ClaimSignal::Request, Instant::ZERO);
        assert_eq!(table.output, [(holder, token, ClaimSignal::Request)]);
    }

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
