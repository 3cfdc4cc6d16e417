//! Claims for one token while the tree forms, with signals in any order that the links allow.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use shardfeed_core::{Instant, SeededRng};

use super::table::{ClaimSignal, ClaimTable, Token};
use super::tree::{LanRoute, LanTree};
use crate::LinkId;

const PHONE_COUNT: u64 = 12;
/// With this seed and later ones, phones also watch.
const FIRST_WATCHING_SEED: u64 = 1 << 20;
const TOKEN: Token = [0; 8];

enum Message {
    Route(Option<LanRoute>),
    Claim(ClaimSignal),
    Close,
}

/// A link's id is the index of the phone at its other end.
#[derive(Default)]
struct Village {
    now: Instant,
    phones: Vec<(LanTree, ClaimTable)>,
    /// By sender, receiver and whether they are replies, which have their own priority.
    queues: BTreeMap<(u64, u64, bool), VecDeque<Message>>,
    /// The phones whose claims have got neither a grant nor a reply.
    waiting: BTreeSet<u64>,
}

impl Village {
    fn handle_message(&mut self, phone: u64, link: Option<LinkId>, message: Message) {
        self.now = self.now + Duration::from_secs(1);
        let (now, (tree, table)) = (self.now, &mut self.phones[phone as usize]);
        let mut send_message = |link: LinkId, message| {
            let is_reply = matches!(message, Message::Claim(ClaimSignal::Reply(Some(_))));
            (self.queues.entry((phone, link.0, is_reply)).or_default()).push_back(message)
        };
        match message {
            Message::Claim(signal) => table.handle_signal(link, TOKEN, signal, now),
            Message::Route(_) | Message::Close => {
                if let Message::Route(route) = message {
                    if tree.set_route(link.unwrap(), route) {
                        table.remove_watcher(link.unwrap());
                    }
                } else {
                    tree.remove_link(link.unwrap());
                    table.remove_link(link.unwrap());
                }
                for (link, route) in tree.update_routes(now, true) {
                    send_message(link, Message::Route(route));
                }
                if table.set_parent(tree.get_parent()) {
                    table.confirm_parent();
                }
            }
        }
        while let Some((port, _, signal)) = table.poll_output() {
            match (port, signal) {
                (Some(link), signal) => send_message(link, Message::Claim(signal)),
                (None, ClaimSignal::Grant | ClaimSignal::Reply(_)) => {
                    self.waiting.remove(&phone);
                    table.adopt_claim(&TOKEN);
                }
                (None, ClaimSignal::Request) => send_message(
                    LinkId(phone),
                    Message::Claim(ClaimSignal::Reply(Some(Vec::new()))),
                ),
                (None, _) => {}
            }
        }
    }

    fn deliver_message(&mut self, rng: &mut SeededRng) -> Option<()> {
        let queues = self.queues.iter_mut();
        let (&(sender, receiver, _), queue) =
            queues.filter(|(_, queue)| !queue.is_empty()).choose(rng)?;
        let message = queue.pop_front()?;
        let link = (sender != receiver).then_some(LinkId(sender));
        self.handle_message(receiver, link, message);
        Some(())
    }
}

/// Returns whether a claim stays unanswered. With `closes_links`, the waiting phones then probe.
fn is_stalled(seed: u64, closes_links: bool) -> bool {
    let (mut village, mut rng) = (Village::default(), SeededRng::seed_from_u64(seed));
    village.phones = Vec::from_iter(
        (0..PHONE_COUNT).map(|_| (LanTree::new(rng.random()), ClaimTable::default())),
    );
    let (mut links, mut claimants) = (BTreeSet::new(), BTreeSet::new());
    let mut closed_links = BTreeSet::new();
    for _ in 0..(2 + 2 * u64::from(closes_links)) * PHONE_COUNT {
        let [left, right, claimant] = [(); 3].map(|()| rng.random_range(0..PHONE_COUNT));
        if left != right && links.insert((left.min(right), left.max(right))) {
            village.handle_message(left, Some(LinkId(right)), Message::Route(None));
            village.handle_message(right, Some(LinkId(left)), Message::Route(None));
        }
        if closes_links
            && rng.random_bool(0.4)
            && let Some(&(left, right)) = links.difference(&closed_links).choose(&mut rng)
        {
            closed_links.insert((left, right));
            for (phone, peer) in [(left, right), (right, left)] {
                village.handle_message(phone, Some(LinkId(peer)), Message::Close);
            }
            village.queues.retain(|&(sender, receiver, _), _| {
                (sender.min(receiver), sender.max(receiver)) != (left, right)
            });
        }
        if seed >= FIRST_WATCHING_SEED {
            let watcher = rng.random_range(0..PHONE_COUNT);
            village.handle_message(watcher, None, Message::Claim(ClaimSignal::Watch));
        }
        if rng.random_bool(0.4) && claimants.insert(claimant) {
            village.waiting.insert(claimant);
            village.handle_message(claimant, None, Message::Claim(ClaimSignal::Claim));
        }
        for _ in 0..rng.random_range(0..2 + seed % 16) {
            village.deliver_message(&mut rng);
        }
    }
    let mut run_until_quiet = |village: &mut Village| {
        // Without the rate limit, routes to a lost root can multiply for long.
        let step_count = if closes_links { 100_000 } else { 10_000 };
        (0..step_count).any(|_| {
            closes_links && village.waiting.is_empty()
                || village.deliver_message(&mut rng).is_none()
        })
    };
    let mut is_quiet = run_until_quiet(&mut village);
    for round in (0..3).filter(|_| closes_links) {
        for phone in village.waiting.clone() {
            let probe = ClaimSignal::Probe((round * PHONE_COUNT + phone) as u32);
            village.handle_message(phone, None, Message::Claim(probe));
        }
        is_quiet &= run_until_quiet(&mut village);
    }
    !is_quiet || !village.waiting.is_empty()
}

#[test]
fn every_claim_is_answered_while_the_tree_forms() {
    assert_eq!((0..20_000).find(|seed| is_stalled(*seed, false)), None);
}

#[test]
fn probes_end_the_cycles_that_closing_links_leave() {
    assert_eq!((0..10_000).find(|seed| is_stalled(*seed, true)), None);
}

#[test]
fn watches_leave_no_claim_unanswered() {
    let mut seeds = FIRST_WATCHING_SEED..FIRST_WATCHING_SEED + 10_000;
    assert_eq!(
        seeds.find(|seed| is_stalled(*seed, seed / 16 % 2 == 0)),
        None
    );
}
