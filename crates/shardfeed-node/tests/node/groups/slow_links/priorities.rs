//! What passes long backlogs while a relay meters its uplink, whether fills or a mirror's sessions bring them.

use std::time::Duration;

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use shardfeed_core::{GroupId, SeededRng, Topic};
use shardfeed_node::App;
use shardfeed_node::app::feed::{Audience, NewEntry, POSTS_PURPOSE, PageRequest, TimelineQuery};
use shardfeed_node::app::groups::NewGroup;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::{Network, NodeIndex};

use super::mass_return::ACCESS_LINK;
use crate::groups::files::Visibility;
use crate::groups::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};

const UPLINK_BYTES_PER_SECOND: u64 = 40_000;
const GROUP_COUNT: usize = 6;
const READER_COUNT: usize = 8;
/// All readers' backlogs occupy the uplink for 4 minutes.
const MESSAGE_COUNT: usize = 200;
const MESSAGE_BYTES: usize = 1_000;
const DIRECT_MESSAGE_COUNT: usize = 90;

fn start_outage(network: &mut Network, readers: &[NodeIndex]) {
    for &reader in readers {
        network.disconnect(reader, LEFT_RELAY);
        network.set_conditions(reader, LEFT_RELAY, ACCESS_LINK);
    }
    network.run_for(Duration::from_secs(13 * 3_600));
}

fn end_outage(network: &mut Network, readers: &[NodeIndex]) {
    network.run_for(DELIVERY_TIMEOUT);
    let store = network.stop_node(LEFT_RELAY);
    network
        .get_config_mut(LEFT_RELAY)
        .max_upload_bytes_per_second = Some(UPLINK_BYTES_PER_SECOND);
    network.start_node(LEFT_RELAY, store).unwrap();
    network.run_for(DELIVERY_TIMEOUT);
    for &reader in readers {
        network.connect(reader, LEFT_RELAY);
    }
}

struct Flood {
    fixture: Fixture,
    rng: SeededRng,
    group_ids: Vec<GroupId>,
    /// The founder's chat with each reader.
    direct_ids: Vec<GroupId>,
    readers: [NodeIndex; READER_COUNT],
    /// It has written one message to each group at the start of the outage.
    early_author: NodeIndex,
    /// It has written each group's last message.
    late_author: NodeIndex,
}

impl Flood {
    /// Returns when the readers have connected again after 13 hours.
    fn start(is_mirrored: bool) -> Self {
        let mut flood = Self::new(is_mirrored);
        flood.run_outage();
        flood
    }

    fn new(is_mirrored: bool) -> Self {
        let mut fixture = Fixture::new(1);
        let readers = [(); READER_COUNT].map(|()| fixture.add_member(LEFT_RELAY));
        let [early_author, late_author] = [(); 2].map(|()| fixture.add_member(LEFT_RELAY));
        let mirror_ids = Vec::from_iter(is_mirrored.then(|| fixture.get_user_id(LEFT_RELAY)));
        let group_ids = Vec::from_iter((0..GROUP_COUNT).map(|_| {
            let group = NewGroup {
                name: "Valley".into(),
                mirror_ids: Some(mirror_ids.clone()),
                ..NewGroup::default()
            };
            fixture.group_id = fixture.call(FOUNDER, |app, _| app.create_group(group));
            for member in readers.into_iter().chain([early_author, late_author]) {
                fixture.call_with_user(FOUNDER, App::invite_member, member);
                fixture.accept_invitation(member);
            }
            fixture.send_message(FOUNDER, "before the outage");
            fixture.group_id
        }));
        let direct_ids = Vec::from(readers.map(|reader| {
            let reader_id = fixture.get_user_id(reader);
            let create_chat =
                |app: &mut App, _| app.create_direct_group(reader_id, Some(&mirror_ids));
            fixture.group_id = fixture.call(FOUNDER, create_chat);
            fixture.accept_invitation(reader);
            fixture.send_message(FOUNDER, "before the outage");
            fixture.group_id
        }));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        Self {
            fixture,
            rng: SeededRng::seed_from_u64(1),
            group_ids,
            direct_ids,
            readers,
            early_author,
            late_author,
        }
    }

    fn send_messages(&mut self, author: NodeIndex, group_ids: &[GroupId], message_count: usize) {
        for _ in 0..message_count {
            for &group_id in group_ids {
                self.fixture.group_id = group_id;
                let text = Alphanumeric.sample_string(&mut self.rng, MESSAGE_BYTES);
                self.fixture.send_message(author, &text);
            }
            self.fixture.network.run_for(Duration::from_millis(50));
        }
    }

    fn run_outage(&mut self) {
        start_outage(&mut self.fixture.network, &self.readers);
        let (group_ids, direct_ids) = (self.group_ids.clone(), self.direct_ids.clone());
        self.send_messages(FOUNDER, &direct_ids, DIRECT_MESSAGE_COUNT);
        self.send_messages(self.early_author, &group_ids, 1);
        self.send_messages(FOUNDER, &group_ids, MESSAGE_COUNT);
        self.send_messages(self.late_author, &group_ids, 1);
        end_outage(&mut self.fixture.network, &self.readers);
    }

    /// Counts the entries of `author` in `group_id` that `reader` lacks.
    fn count_missing(&mut self, reader: NodeIndex, author: NodeIndex, group_id: GroupId) -> u64 {
        let (author_id, topic) = (self.fixture.get_user_id(author), Topic::Group(group_id));
        let [expected_count, count] = [author, reader].map(|node| {
            let logs = (self.fixture.network.get_store(node)).list_author_logs(&topic, &author_id);
            logs.unwrap()
                .iter()
                .map(|log| log.head.sequence)
                .sum::<u64>()
        });
        expected_count - count
    }

    /// The same for all readers and groups.
    fn count_missing_in_groups(&mut self, author: NodeIndex) -> u64 {
        let mut missing_count = 0;
        for reader in self.readers {
            for group_id in self.group_ids.clone() {
                missing_count += self.count_missing(reader, author, group_id);
            }
        }
        missing_count
    }

    fn count_missing_in_direct_chats(&mut self) -> u64 {
        let chats = self.readers.into_iter().zip(self.direct_ids.clone());
        chats
            .map(|(reader, group_id)| self.count_missing(reader, FOUNDER, group_id))
            .sum()
    }

    /// Returns the seconds until `count_missing` is 0.
    fn measure_seconds(&mut self, count_missing: impl Fn(&mut Self) -> u64) -> u64 {
        let is_complete = |_: &u64| {
            self.fixture.network.run_for(Duration::from_secs(1));
            count_missing(self) == 0
        };
        (1..600)
            .find(is_complete)
            .expect("entries are missing after 600 s")
    }
}

#[test]
fn the_first_page_of_the_timeline_precedes_older_posts() {
    const PAGE_LENGTH: usize = 20;
    let (mut fixture, mut rng) = (Fixture::new(1), SeededRng::seed_from_u64(1));
    let mut add_user = |()| fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    let (readers, authors) = ([(); 4].map(&mut add_user), [(); 40].map(&mut add_user));
    let publish_post = |fixture: &mut Fixture, author, text: &str| {
        let audience = Audience::Public(POSTS_PURPOSE.into());
        let post = NewEntry::new(audience, &serde_json::json!({"text": text}));
        fixture.call(author, |app, _| app.publish_entry(&post));
        fixture.network.run_for(Duration::from_millis(20));
    };
    for author in authors {
        publish_post(&mut fixture, author, "before the outage");
        let author_id = fixture.get_user_id(author);
        for reader in readers {
            fixture.call(reader, |app, _| app.follow_user(author_id, None));
        }
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);
    start_outage(&mut fixture.network, &readers);
    // These posts occupy the uplink for over 3 minutes.
    for author in authors.repeat(50) {
        publish_post(
            &mut fixture,
            author,
            &Alphanumeric.sample_string(&mut rng, MESSAGE_BYTES),
        );
    }
    for &author in &authors[authors.len() - PAGE_LENGTH..] {
        publish_post(&mut fixture, author, "newest");
    }
    end_outage(&mut fixture.network, &readers);

    let has_first_page = |_: &u64| {
        fixture.network.run_for(Duration::from_secs(1));
        readers.into_iter().all(|reader| {
            let query = TimelineQuery {
                include_excerpts: true,
                ..TimelineQuery::default()
            };
            let timeline = fixture.call(reader, |app, _| {
                app.list_timeline(&query, &PageRequest::default())
            });
            let page = timeline.entries.iter().take(PAGE_LENGTH);
            page.filter(|item| item.entry.parse_content()["text"] == "newest")
                .count()
                == PAGE_LENGTH
        })
    };
    let elapsed_s = (1..600).find(has_first_page).unwrap();
    assert!(elapsed_s <= 15, "the first page takes {elapsed_s} s");
}

#[test]
fn an_opened_photo_passes_the_backlogs_that_precede_the_metering() {
    for is_mirrored in [false, true] {
        let mut flood = Flood::new(is_mirrored);
        flood.fixture.group_id = flood.group_ids[0];
        let photo = (flood.fixture).attach_file(FOUNDER, Visibility::Group, 100_000);
        flood.fixture.network.run_for(DELIVERY_TIMEOUT);
        flood.run_outage();
        let Flood {
            fixture, readers, ..
        } = &mut flood;
        let reader = (readers.iter().copied())
            .find(|reader| fixture.get_file_bytes(*reader) == 0)
            .unwrap();
        fixture.network.run_for(Duration::from_secs(3));
        let started_at = fixture.network.get_elapsed_time();
        assert!(fixture.download_file(reader, &photo).unwrap() == photo.content);
        let duration = fixture.network.get_elapsed_time() - started_at;
        assert!(duration < Duration::from_secs(10), "{duration:?}");
    }
}

fn assert_order(is_mirrored: bool) {
    let mut flood = Flood::start(is_mirrored);
    let (early_author, late_author) = (flood.early_author, flood.late_author);
    // The direct chats are the oldest topics, need two parts each, and occupy the uplink for 20 s.
    let direct_s = flood.measure_seconds(Flood::count_missing_in_direct_chats);
    let newest_s =
        direct_s + flood.measure_seconds(|flood| flood.count_missing_in_groups(late_author));
    flood.send_messages(early_author, &flood.group_ids.clone(), 1);
    let live_s = flood.measure_seconds(|flood| flood.count_missing_in_groups(early_author));
    let rest_s = flood.measure_seconds(|flood| flood.count_missing_in_groups(FOUNDER));
    assert!(direct_s <= 60, "the direct chats take {direct_s} s");
    assert!(newest_s <= 60, "the newest entries take {newest_s} s");
    assert!(live_s <= 15, "the live entries take {live_s} s");
    assert!(
        rest_s >= 120,
        "the backlogs end {rest_s} s later, too soon to show an order"
    );
}

#[test]
fn direct_chats_newest_and_live_entries_pass_long_fills() {
    assert_order(false);
}

#[test]
fn direct_chats_newest_and_live_entries_pass_long_pulls() {
    assert_order(true);
}
