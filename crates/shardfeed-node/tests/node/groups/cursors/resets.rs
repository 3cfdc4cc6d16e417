//! Arrival cursors after the store has reordered its entries, and the deletions in that order.

use std::collections::BTreeSet;

use serde_json::json;
use shardfeed_core::Hash;
use shardfeed_node::app::feed::{
    Audience, EntryList, EntryOrder, EntryQuery, MAX_PAGE_LIMIT, NewEntry, PageRequest,
};
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::testing::NodeIndex;
use shardfeed_node::{App, ErrorKind, Reason, Result};
use shardfeed_store::Store;

use crate::groups::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, read_text};

/// A client of `order=arrival` that saves its cursor after each entry.
#[derive(Clone)]
struct Client {
    node: NodeIndex,
    query: EntryQuery,
    page_limit: usize,
    /// How many entries of each page it processes.
    processed_count: usize,
    /// Whether its cursor is an entry id. That ends with the first refusal.
    uses_entry_ids: bool,
    after: Option<String>,
    texts: Vec<String>,
    deleted_ids: Vec<Hash>,
}

impl Client {
    fn new(fixture: &Fixture, node: NodeIndex, uses_entry_ids: bool) -> Self {
        Self {
            node,
            query: EntryQuery {
                order: EntryOrder::Arrival,
                group_id: Some(fixture.group_id),
                ..EntryQuery::default()
            },
            page_limit: 100,
            processed_count: usize::MAX,
            uses_entry_ids,
            after: None,
            texts: Vec::new(),
            deleted_ids: Vec::new(),
        }
    }

    fn request_page(&self, fixture: &mut Fixture) -> Result<EntryList> {
        let page = PageRequest {
            limit: Some(self.page_limit),
            after: self.after.clone(),
        };
        fixture.try_call(self.node, |app, _| app.list_entries(&self.query, &page))
    }

    /// Processes one page, which it requests twice. Returns whether the client has reached the end.
    fn read_page(&mut self, fixture: &mut Fixture) -> bool {
        let [first, result] = [(); 2].map(|()| self.request_page(fixture));
        assert_eq!(format!("{first:?}"), format!("{result:?}"), "retry");
        let list = match result {
            Ok(list) => list,
            Err(error) => {
                assert!(self.uses_entry_ids, "{error}");
                assert_eq!(error.kind(), ErrorKind::Conflict);
                assert_eq!(error.reason(), Some(Reason::CursorReordered));
                (self.after, self.uses_entry_ids) = (error.get_resume().map(Into::into), false);
                return false;
            }
        };
        (self.deleted_ids).extend(list.deletions.iter().map(|deletion| deletion.entry_id));
        for entry in list.entries.iter().take(self.processed_count) {
            self.texts.push(read_text(entry));
            self.after = match self.uses_entry_ids {
                true => Some(entry.entry_id.to_string()),
                false => Some(entry.resume.clone().unwrap()),
            };
        }
        let is_complete = list.entries.len() <= self.processed_count;
        if is_complete && !self.uses_entry_ids {
            self.after = list.resume;
        }
        is_complete && list.next.is_none()
    }

    /// Reads to the end, after which a further poll must return no entry.
    fn read_all(&mut self, fixture: &mut Fixture) {
        fixture.network.run_for(DELIVERY_TIMEOUT);
        // The id at the end of the list may be refused too.
        let has_ended =
            (0..40).any(|_| self.read_page(fixture) && self.request_page(fixture).is_ok());
        assert!(has_ended, "no progress");
        assert!(self.request_page(fixture).unwrap().entries.is_empty());
    }

    #[track_caller]
    fn assert_has_read(&self, expected: &[impl AsRef<str>]) {
        assert_eq!(
            BTreeSet::from_iter(self.texts.iter().map(String::as_str)),
            BTreeSet::from_iter(expected.iter().map(AsRef::as_ref))
        );
    }
}

/// Returns a reading node and two authors.
fn create_fixture() -> (Fixture, NodeIndex, [NodeIndex; 2]) {
    let mut fixture = Fixture::new(1);
    let [node, author] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    (fixture, node, [FOUNDER, author])
}

fn create_backup(fixture: &mut Fixture, node: NodeIndex) -> Store {
    let mut backup = fixture.network.get_store(node).copy_to_memory().unwrap();
    let mut rng = rand::SeedableRng::seed_from_u64(2);
    backup.renew_incarnation(&mut rng).unwrap();
    backup
}

fn restore_backup(fixture: &mut Fixture, node: NodeIndex, backup: Store) {
    fixture.network.stop_node(node);
    fixture.network.start_node(node, backup).unwrap();
    fixture.network.run_for(DELIVERY_TIMEOUT);
}

/// Lets `authors` take turns, so that a refill, which goes log by log, has another order.
fn send_messages(fixture: &mut Fixture, authors: [NodeIndex; 2], count: usize) -> Vec<String> {
    let texts = Vec::from_iter((0..count).map(|index| format!("message {index}")));
    for (text, author) in texts.iter().zip(authors.iter().cycle()) {
        fixture.send_message(*author, text);
        fixture.network.run_for(DELIVERY_TIMEOUT / 12);
    }
    texts
}

#[test]
fn every_client_skips_nothing_and_reaches_the_end_after_a_restore() {
    for clock_offset_ms in [0, 3_600_000] {
        let (mut fixture, node, authors) = create_fixture();
        fixture.send_message(node, "in the backup");
        let now_ms = fixture.list_entries(node)[0].timestamp;
        for author in authors {
            (fixture.network).set_wall_clock(author, now_ms + clock_offset_ms);
        }
        let backup = create_backup(&mut fixture, node);
        let mut texts = send_messages(&mut fixture, authors, 24);
        texts.push("in the backup".into());
        let mut clients = Vec::new();
        for read_count in [1, 2, 4, 5, 10, 24, 25] {
            for uses_entry_ids in [false, true] {
                let mut client = Client::new(&fixture, node, uses_entry_ids);
                client.processed_count = read_count;
                client.read_page(&mut fixture);
                let sizes = [
                    (1, 1),
                    (1, 100),
                    (2, 2),
                    (3, 4),
                    (5, 100),
                    (7, 10),
                    (23, 23),
                    (100, 100),
                ];
                clients.extend(sizes.map(|(processed_count, page_limit)| Client {
                    page_limit,
                    processed_count,
                    ..client.clone()
                }));
            }
        }
        restore_backup(&mut fixture, node, backup);
        for mut client in clients {
            client.read_page(&mut fixture);
            let store = fixture.network.stop_node(node);
            fixture.network.start_node(node, store).unwrap();
            client.read_all(&mut fixture);
            client.assert_has_read(&texts);
            assert!(!client.texts[1..].contains(&"in the backup".into()));
        }
    }
}

#[test]
fn client_advances_through_messages_that_follow_a_restore() {
    let (mut fixture, node, authors) = create_fixture();
    let backup = create_backup(&mut fixture, node);
    restore_backup(&mut fixture, node, backup);
    let texts = send_messages(&mut fixture, authors, 20);
    for uses_entry_ids in [false, true] {
        let mut client = Client::new(&fixture, node, uses_entry_ids);
        client.processed_count = 5;
        client.read_all(&mut fixture);
        client.assert_has_read(&texts);
        assert!(uses_entry_ids || client.texts == texts);
    }
}

#[test]
fn two_clients_skip_nothing_after_a_restore() {
    for (author_index, uses_entry_ids) in [(0, false), (0, true), (1, false), (1, true)] {
        let (mut fixture, node, authors) = create_fixture();
        let mut clients = [uses_entry_ids, true].map(|flag| Client::new(&fixture, node, flag));
        fixture.send_message(FOUNDER, "in the backup");
        clients[0].read_all(&mut fixture);
        let backup = create_backup(&mut fixture, node);
        fixture.send_message(authors[author_index], "read");
        clients[1].read_all(&mut fixture);
        fixture.network.stop_node(node);
        fixture.send_message(authors[1 - author_index], "unread");
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.start_node(node, backup).unwrap();
        for client in &mut clients {
            client.read_all(&mut fixture);
            client.assert_has_read(&["in the backup", "read", "unread"]);
        }
    }
}

#[test]
fn client_skips_nothing_after_its_user_deletes_the_chat_and_joins_again() {
    for is_reversed in [false, true] {
        let (mut fixture, node, mut authors) = create_fixture();
        authors.rotate_left(is_reversed.into());
        let mut texts = send_messages(&mut fixture, authors, 2);
        let mut clients = [false, true].map(|flag| Client::new(&fixture, node, flag));
        for client in &mut clients {
            client.read_all(&mut fixture);
        }
        fixture.call(node, App::leave_group);
        fixture.call(node, App::delete_chat);
        fixture.wait_for_value(0, |fixture| fixture.count_ciphertexts(node));
        for (author, text) in authors.into_iter().zip(["new 0", "new 1"]) {
            fixture.send_message(author, text);
            texts.push(text.into());
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let code = fixture.call_with_user(FOUNDER, App::invite_member, node);
        fixture.call(node, |app, _| app.join_group_by_code(&code));
        fixture.wait_for_state(node, GroupState::Member);
        for client in &mut clients {
            client.read_all(&mut fixture);
            client.assert_has_read(&texts);
        }
    }
}

#[test]
fn client_of_a_relay_skips_nothing_after_an_unblock() {
    let (mut fixture, _, authors) = create_fixture();
    let publish_post = |fixture: &mut Fixture, author, text| {
        let post = NewEntry::new(Audience::Public("posts".into()), &json!({"text": text}));
        fixture.call(author, |app, _| app.publish_entry(&post));
        fixture.network.run_for(DELIVERY_TIMEOUT);
    };
    publish_post(&mut fixture, authors[0], "read");
    let clients = [false, true].map(|uses_entry_ids| {
        let mut client = Client::new(&fixture, LEFT_RELAY, uses_entry_ids);
        (client.query.group_id, client.query.purpose) = (None, Some("posts".into()));
        client.read_all(&mut fixture);
        client
    });
    let author_id = fixture.get_user_id(authors[0]);
    fixture.call(LEFT_RELAY, |app, _| app.block_user(author_id));
    publish_post(&mut fixture, authors[1], "unread");
    fixture.call(LEFT_RELAY, |app, _| app.unblock_user(author_id));
    for mut client in clients {
        client.read_all(&mut fixture);
        client.assert_has_read(&["read", "unread"]);
    }
}

#[test]
fn deletion_is_listed_beside_the_entries() {
    for is_restored in [false, true] {
        let (mut fixture, node, authors) = create_fixture();
        let backup = create_backup(&mut fixture, node);
        let texts = send_messages(&mut fixture, authors, 3);
        let mut clients = [false, true].map(|flag| Client::new(&fixture, node, flag));
        for client in &mut clients {
            client.read_all(&mut fixture);
            assert_eq!(client.deleted_ids, []);
        }
        let entry_id = fixture.list_entries(node)[1].entry_id;
        fixture.network.take_events(node);
        fixture.call(authors[1], |app, _| app.delete_entry(entry_id));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert!(
            fixture
                .network
                .take_events(node)
                .contains(&shardfeed_node::Event::Entries {
                    author: None,
                    group_id: Some(fixture.group_id),
                })
        );
        if is_restored {
            restore_backup(&mut fixture, node, backup);
        }
        for client in &mut clients {
            client.read_all(&mut fixture);
            assert_eq!(client.deleted_ids, [entry_id]);
            client.assert_has_read(&texts);
        }
        clients[0].read_all(&mut fixture);
        assert_eq!(clients[0].deleted_ids, [entry_id]);
        let mut other_client = clients[1].clone();
        other_client.query.author = Some(fixture.get_user_id(authors[0]));
        assert_eq!(
            other_client.request_page(&mut fixture).unwrap().deletions,
            []
        );
    }
}

#[test]
fn many_deletions_stop_no_client() {
    let mut fixture = Fixture::new(1);
    fixture.send_message(FOUNDER, "first");
    let mut clients = [false, true].map(|flag| Client::new(&fixture, FOUNDER, flag));
    for client in &mut clients {
        client.read_all(&mut fixture);
    }
    let entry = NewEntry::new(Audience::Group(fixture.group_id), &json!({}));
    let deleted_ids = Vec::from_iter((0..MAX_PAGE_LIMIT + 10).map(|_| {
        let entry_id = fixture
            .call(FOUNDER, |app, _| app.publish_entry(&entry))
            .entry_id;
        fixture.call(FOUNDER, |app, _| app.delete_entry(entry_id));
        entry_id
    }));
    fixture.send_message(FOUNDER, "last");
    for client in &mut clients {
        client.read_all(&mut fixture);
        assert_eq!(client.texts, ["first", "last"]);
        assert_eq!(client.deleted_ids, deleted_ids);
    }
}
