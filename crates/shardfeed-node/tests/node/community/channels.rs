//! Official channels and urgent notices.

use std::time::Duration;

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;
use shardfeed_core::{Hash, SeededRng};
use shardfeed_node::app::alerts::AlertKind;
use shardfeed_node::app::community::{
    EnrolmentState, NewOfficer, NewOfficialPost, OfficialPost, OfficialPostKind, OfficialPostQuery,
};
use shardfeed_node::app::feed::{Audience, NewEntry, POSTS_PURPOSE, PageRequest, StorageLimits};
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::testing::{NodeIndex, PathConditions};
use shardfeed_node::{App, Error, Reason};

use super::fixture::{DELIVERY_TIMEOUT, Fixture, HEAD, HEAD_NAME, OFFICE, RELAY, create_row};

const SLOW_LINK: PathConditions = PathConditions {
    delay: Duration::from_millis(150),
    jitter: Duration::ZERO,
    bytes_per_second: 16_000,
};
const NOTICE_TIMEOUT: Duration = Duration::from_secs(5);

impl Fixture {
    /// Appoints `node`, and waits until it knows that.
    pub(super) fn appoint_officer(&mut self, node: NodeIndex, village_id: Option<u32>) {
        let officer = NewOfficer {
            name: HEAD_NAME.into(),
            title: "村主任".into(),
            village_id,
        };
        let user_id = self.get_user_id(node);
        self.call(OFFICE, |app| app.set_officer(user_id, Some(officer)));
        self.wait_for_value(true, |fixture| {
            let officers = fixture.call(node, App::get_community).unwrap().officers;
            (officers.iter()).any(|held| (held.user_id, held.village_id) == (user_id, village_id))
        });
    }

    /// Makes the head the village's officer, and adds a member.
    fn with_officer(seed: u64) -> (Self, NodeIndex) {
        let mut fixture = Self::new(seed);
        fixture.appoint_officer(HEAD, Some(fixture.village_id));
        let card = fixture.issue_card("李小梅");
        let member = fixture.add_member(&card);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        (fixture, member)
    }

    fn publish_post(&mut self, author: NodeIndex, text: &str, is_urgent: bool) -> Hash {
        let post = NewOfficialPost {
            text: text.into(),
            village_id: Some(self.village_id),
            is_urgent,
            valid_minutes: None,
        };
        (self.call(author, |app| app.publish_official_post(&post))).entry_id
    }

    fn list_posts(&mut self, node: NodeIndex) -> Vec<OfficialPost> {
        let (query, page) = (OfficialPostQuery::default(), PageRequest::default());
        (self.call(node, |app| app.list_official_posts(&query, &page))).posts
    }

    /// Sorted, because posts of one millisecond have no order.
    fn list_texts(&mut self, node: NodeIndex) -> Vec<String> {
        let mut texts = Vec::from_iter(self.list_posts(node).into_iter().map(|post| post.text));
        texts.sort();
        texts
    }

    #[track_caller]
    fn wait_for_texts(&mut self, node: NodeIndex, expected: &[&str]) {
        let expected = Vec::from_iter(expected.iter().map(|text| text.to_string()));
        self.wait_for_value(expected, |fixture| fixture.list_texts(node));
    }

    /// Returns the time until the alert of `node` shows the notice `entry_id`.
    fn measure_alert_delay(&mut self, node: NodeIndex, entry_id: Hash) -> Duration {
        let start = self.network.get_elapsed_time();
        loop {
            let alerts = self.call(node, |app| app.list_alerts(None)).alerts;
            let mut notices = alerts.into_iter().filter_map(|alert| alert.preview?.notice);
            let elapsed = self.network.get_elapsed_time() - start;
            if notices.any(|notice| notice.entry_id == entry_id) || elapsed > DELIVERY_TIMEOUT {
                return elapsed;
            }
            self.network.run_for(Duration::from_millis(50));
        }
    }

    /// Disconnects `member`, who then lacks 3 MB: the head's posts, its official posts and the group's messages.
    fn create_backlog(&mut self, member: NodeIndex) {
        let head_id = self.get_user_id(HEAD);
        self.call(member, |app| app.follow_user(head_id, None));
        self.network.run_for(DELIVERY_TIMEOUT);
        self.network.set_blocked(member, RELAY, true);
        self.network.disconnect(member, RELAY);
        self.network.set_conditions(member, RELAY, SLOW_LINK);
        self.publish_backlog(1000);
    }

    fn publish_backlog(&mut self, round_count: usize) {
        let rng = &mut SeededRng::seed_from_u64(round_count as u64);
        for _ in 0..round_count {
            // Six bits of each character do not compress.
            let mut create_text = || Alphanumeric.sample_string(rng, 1340);
            for audience in [
                Audience::Public(POSTS_PURPOSE.into()),
                Audience::Group(self.group_id),
            ] {
                let entry = NewEntry::new(audience, &json!({"text": create_text()}));
                self.call(HEAD, |app| app.publish_entry(&entry));
            }
            self.publish_post(HEAD, &create_text(), false);
        }
        self.network.run_for(DELIVERY_TIMEOUT);
    }

    fn reconnect_node(&mut self, node: NodeIndex) {
        self.network.set_blocked(node, RELAY, false);
        self.network.connect(node, RELAY);
    }

    fn count_entries(&mut self, node: NodeIndex) -> u64 {
        self.call(node, App::count_entries)
    }
}

#[test]
fn notices_pass_3_mb_of_backlog_on_128_kbit_s_within_5_s() {
    let (mut fixture, member) = Fixture::with_officer(1);
    fixture.create_backlog(member);
    // The backlog is newer than this warning, and its author was appointed during the outage.
    let card = fixture.issue_card("张三");
    let deputy = fixture.add_member(&card);
    fixture.appoint_officer(deputy, None);
    let earlier_id = fixture.publish_post(deputy, &"洪".repeat(500), true);
    fixture.publish_backlog(20);
    let initial_count = fixture.count_entries(member);

    fixture.reconnect_node(member);
    let mut delays = vec![fixture.measure_alert_delay(member, earlier_id)];
    for text in ["撤离", "上山", "停电"] {
        fixture.network.run_for(Duration::from_secs(7));
        let entry_id = fixture.publish_post(HEAD, text, true);
        delays.push(fixture.measure_alert_delay(member, entry_id));
    }
    println!("delays: {delays:?}");
    assert!(
        delays.iter().all(|delay| *delay <= NOTICE_TIMEOUT),
        "{delays:?}"
    );
    let received_count = fixture.count_entries(member) - initial_count;
    assert!(
        (100..1000).contains(&received_count),
        "{received_count} of 3,060 entries"
    );
}

#[test]
fn a_notice_passes_its_authors_own_backlog_and_a_second_relay() {
    let (mut fixture, member) = Fixture::with_officer(2);
    let far_relay = fixture.add_relay();
    fixture.network.disconnect(member, RELAY);
    fixture.network.connect(member, far_relay);
    fixture.network.disconnect(HEAD, RELAY);
    fixture.network.set_blocked(HEAD, RELAY, true);
    fixture.network.set_conditions(HEAD, RELAY, SLOW_LINK);
    let entry_id = fixture.publish_post(HEAD, "撤离", true);
    fixture.publish_backlog(300);
    fixture.reconnect_node(HEAD);
    let delay = fixture.measure_alert_delay(member, entry_id);
    assert!(delay <= NOTICE_TIMEOUT, "{delay:?}");
}

#[test]
fn official_posts_return_after_an_exhausted_budget() {
    let (mut fixture, member) = Fixture::with_officer(20);
    // The member neither follows this officer nor shares a group with it.
    let card = fixture.issue_cards(&[create_row("甲", "河口村")]).remove(0);
    let deputy = fixture.scan_card(&card);
    fixture.network.connect(deputy, RELAY);
    fixture.wait_for_enrolment(deputy, EnrolmentState::Enrolled);
    fixture.appoint_officer(deputy, None);
    fixture.publish_post(deputy, "开会", false);
    fixture.wait_for_texts(member, &["开会"]);
    for (byte_count, expected) in [(1, &[][..]), (1 << 30, &["开会"])] {
        let limits = StorageLimits {
            store_bytes_max: Some(byte_count),
            ..StorageLimits::default()
        };
        for node in [OFFICE, member] {
            fixture.network.run_for(DELIVERY_TIMEOUT);
            fixture.call(node, |app| app.set_storage_limits(limits));
            fixture.wait_for_texts(node, expected);
        }
    }
}

#[test]
fn a_notice_travels_through_phones_without_a_relay() {
    let (mut fixture, member) = Fixture::with_officer(3);
    let card = fixture.issue_card("张三");
    let (neighbour, outsider) = (fixture.add_member(&card), fixture.network.add_device());
    fixture.network.stop_node(RELAY);
    fixture.publish_post(HEAD, "撤离", true);
    fixture.network.connect(HEAD, outsider);
    fixture.network.connect(neighbour, outsider);
    fixture.wait_for_texts(neighbour, &["撤离"]);
    // The neighbour carries it to a member after the author has gone.
    fixture.network.stop_node(HEAD);
    fixture.network.connect(member, neighbour);
    fixture.wait_for_texts(member, &["撤离"]);
    assert_eq!(fixture.list_posts(outsider), []);
}

#[test]
fn members_read_their_village_and_only_its_officers_post() {
    let (mut fixture, member) = Fixture::with_officer(4);
    let other_card = fixture
        .issue_cards(&[create_row("张三", "河口村")])
        .remove(0);
    let other = fixture.scan_card(&other_card);
    fixture.wait_for_enrolment(other, EnrolmentState::Enrolled);
    let mut post = NewOfficialPost {
        text: "all".into(),
        ..NewOfficialPost::default()
    };
    fixture.call(OFFICE, |app| app.publish_official_post(&post));
    fixture.publish_post(HEAD, "head", false);
    fixture.publish_post(OFFICE, "office", true);

    // The head serves one village. A modified client can still sign anything.
    let community_id = fixture.get_user_id(OFFICE);
    let (own_village, other_village) = (Some(fixture.village_id), Some(other_card.village_id));
    for (node, village_id) in [(HEAD, None), (HEAD, other_village), (member, own_village)] {
        post.village_id = village_id;
        let result = (fixture.network).call(node, |app| app.publish_official_post(&post));
        assert!(matches!(result, Err(Error::Refused(Reason::NotOfficer, _))));
        for term in 0..10 {
            let content = json!({"community_id": community_id, "term": term, "village_id": village_id, "text": "forged", "expires_at": u64::MAX});
            let entry = NewEntry::new(Audience::Public("community.urgent".into()), &content);
            fixture.call(node, |app| app.publish_entry(&entry));
        }
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [member, HEAD, OFFICE] {
        assert_eq!(fixture.list_texts(node), ["all", "head", "office"]);
    }
    assert_eq!(fixture.list_texts(other), ["all"]);
    let channels = fixture.call(member, App::list_official_channels);
    let counts = channels
        .iter()
        .map(|held| (&*held.name, held.unread_count, held.can_post));
    assert_eq!(
        Vec::from_iter(counts),
        [("五羊合作社", 1, false), ("青山村", 2, false)]
    );
}

#[test]
fn a_removed_officer_keeps_earlier_posts_and_gains_none_by_a_new_appointment() {
    let (mut fixture, member) = Fixture::with_officer(5);
    fixture.publish_post(HEAD, "early post", false);
    fixture.publish_post(HEAD, "early warning", true);
    let expected = ["early post", "early warning"];
    fixture.wait_for_texts(OFFICE, &expected);
    fixture.network.disconnect(HEAD, RELAY);
    let head_id = fixture.get_user_id(HEAD);
    fixture.call(OFFICE, |app| app.set_officer(head_id, None));
    fixture.publish_post(HEAD, "late warning", true);
    fixture.network.connect(HEAD, RELAY);
    let tablet = fixture.link_device(member);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [member, tablet, HEAD] {
        assert_eq!(fixture.list_texts(node), expected);
    }
    fixture.appoint_officer(HEAD, Some(fixture.village_id));
    fixture.publish_post(HEAD, "new warning", true);
    fixture.wait_for_texts(member, &["early post", "early warning", "new warning"]);
}

#[test]
fn a_revoked_device_of_an_officer_warns_nobody() {
    let (mut fixture, member) = Fixture::with_officer(6);
    let stolen = fixture.link_device(HEAD);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.publish_post(stolen, "genuine", true);
    fixture.wait_for_texts(HEAD, &["genuine"]);
    fixture.network.disconnect(HEAD, RELAY);
    let device_id = fixture.call(stolen, |app| Ok(app.get_device_id()));
    fixture.call(HEAD, |app| app.revoke_device(device_id));
    fixture.publish_post(stolen, "stolen", true);
    fixture.wait_for_texts(member, &["genuine", "stolen"]);
    fixture.network.connect(HEAD, RELAY);
    fixture.wait_for_texts(member, &["genuine"]);
}

#[test]
fn a_fork_flags_warnings_and_hides_none() {
    let (mut fixture, member) = Fixture::with_officer(7);
    fixture.publish_post(HEAD, "first", true);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let snapshot = fixture.call(HEAD, |app| Ok(app.get_store().copy_to_memory()?));
    fixture.publish_post(HEAD, "left", true);
    fixture.wait_for_texts(member, &["first", "left"]);
    fixture.network.stop_node(HEAD);
    fixture.network.start_node(HEAD, snapshot).unwrap();
    fixture.publish_post(HEAD, "right", true);
    fixture.wait_for_texts(member, &["first", "left", "right"]);
    let posts = fixture.list_posts(member);
    assert!(
        posts
            .iter()
            .all(|post| post.is_forked == (post.text != "first"))
    );
}

#[test]
fn expiry_and_all_clear_label_a_warning_that_alerts_each_device_once() {
    let (mut fixture, member) = Fixture::with_officer(8);
    let tablet = fixture.link_device(member);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(tablet, RELAY);
    let cursor = fixture.call(member, |app| app.list_alerts(None)).cursor;
    let warning_id = fixture.publish_post(HEAD, "撤离", true);
    fixture.wait_for_texts(member, &["撤离"]);
    let list = fixture.call(member, |app| app.list_alerts(Some(cursor)));
    let [alert] = &list.alerts[..] else {
        panic!("expected one alert, got {list:?}");
    };
    assert_eq!(
        (alert.kind, alert.is_new, alert.is_silent),
        (AlertKind::UrgentNotice, true, false)
    );
    fixture.call(member, |app| app.mark_official_posts_read(&[warning_id]));
    let changes = fixture.call(member, |app| app.list_alerts(Some(list.cursor.clone())));
    assert_eq!(changes.withdrawn_ids, [alert.alert_id]);
    fixture.network.restart_node_after_rebuild(member).unwrap();
    assert!(fixture.list_posts(member)[0].is_read);

    let list_states = |fixture: &mut Fixture| {
        let posts = fixture.list_posts(tablet);
        Vec::from_iter(posts.iter().map(|post| (post.kind, post.is_read)))
    };
    fixture.network.run_for(Duration::from_secs(12 * 3600));
    fixture.network.connect(tablet, RELAY);
    fixture.wait_for_value(vec![(OfficialPostKind::ExpiredWarning, false)], list_states);
    fixture.call(OFFICE, |app| app.end_warning(warning_id, "解除"));
    let expected = [OfficialPostKind::AllClear, OfficialPostKind::EndedWarning];
    fixture.wait_for_value(expected.map(|kind| (kind, false)).into(), list_states);
}

#[test]
fn notices_arrive_again_after_an_unblock_on_any_device() {
    for (seed, blocked) in [(9, HEAD), (10, OFFICE)] {
        let (mut fixture, member) = Fixture::with_officer(seed);
        let (tablet, user_id) = (fixture.link_device(member), fixture.get_user_id(blocked));
        fixture.publish_post(HEAD, "1", true);
        fixture.wait_for_texts(tablet, &["1"]);
        fixture.call(member, |app| app.block_user(user_id));
        fixture.publish_post(HEAD, "2", true);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        for node in [member, tablet] {
            assert_eq!(fixture.list_posts(node), []);
            let alerts = fixture.call(node, |app| app.list_alerts(None)).alerts;
            assert!(alerts.is_empty(), "{alerts:?}");
        }
        fixture.call(member, |app| app.unblock_user(user_id));
        for node in [member, tablet] {
            fixture.wait_for_texts(node, &["1", "2"]);
        }
        let entry_id = fixture.publish_post(blocked, "3", true);
        for node in [member, tablet] {
            assert!(fixture.measure_alert_delay(node, entry_id) <= NOTICE_TIMEOUT);
        }
    }
}

#[test]
fn a_notice_passes_the_backlog_that_follows_an_unblock() {
    let (mut fixture, member) = Fixture::with_officer(11);
    let head_id = fixture.get_user_id(HEAD);
    fixture.call(member, |app| app.block_user(head_id));
    let entry_id = fixture.publish_post(HEAD, "撤离", true);
    fixture.publish_backlog(300);
    fixture.network.set_conditions(member, RELAY, SLOW_LINK);
    fixture.call(member, |app| app.unblock_user(head_id));
    let delay = fixture.measure_alert_delay(member, entry_id);
    assert!(delay <= NOTICE_TIMEOUT, "{delay:?}");
}

#[test]
fn a_card_admits_its_user_when_the_admin_unblocks_that_user() {
    let mut fixture = Fixture::new(12);
    let (card, member) = (fixture.issue_card("李小梅"), fixture.network.add_device());
    let member_id = fixture.get_user_id(member);
    fixture.call(HEAD, |app| app.block_user(member_id));
    fixture.call(member, |app| app.enrol(card.code.as_ref().unwrap()));
    fixture.network.run_for(20 * DELIVERY_TIMEOUT);
    fixture.assert_not_admitted(member);
    fixture.call(HEAD, |app| app.unblock_user(member_id));
    fixture.wait_for_group_state(member, GroupState::Member);
}

#[test]
fn no_officer_deletes_a_notice_or_a_post() {
    let (mut fixture, member) = Fixture::with_officer(13);
    let ended_id = fixture.publish_post(HEAD, "ended", true);
    let entry_ids = [
        (fixture.call(HEAD, |app| app.end_warning(ended_id, "all-clear"))).entry_id,
        fixture.publish_post(HEAD, "current", true),
        fixture.publish_post(HEAD, "post", false),
    ];
    fixture.wait_for_texts(OFFICE, &["all-clear", "current", "ended", "post"]);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let (head_id, expected) = (fixture.get_user_id(HEAD), fixture.list_posts(member));
    // The officer's device has not heard of the dismissal.
    fixture.network.disconnect(HEAD, RELAY);
    fixture.call(OFFICE, |app| app.set_officer(head_id, None));
    let results = entry_ids.map(|id| fixture.network.call(HEAD, |app| app.delete_entry(id)));
    fixture.network.connect(HEAD, RELAY);
    let tablet = fixture.link_device(member);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [member, tablet] {
        assert_eq!(fixture.list_posts(node), expected);
    }
    assert!((results.iter()).all(|result| matches!(result, Err(Error::Forbidden(_)))));
}

#[test]
fn keeping_a_late_notice_does_not_restore_the_deleted_one_before_it() {
    let (mut fixture, member) = Fixture::with_officer(14);
    let lost = fixture.link_device(HEAD);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(HEAD, RELAY);
    let device_id = fixture.call(lost, |app| Ok(app.get_device_id()));
    let [deleted_id, kept_id] =
        ["deleted", "kept"].map(|text| fixture.publish_post(lost, text, true));
    fixture.wait_for_texts(member, &["deleted", "kept"]);
    fixture.call(HEAD, |app| app.revoke_device(device_id));
    fixture.network.connect(HEAD, RELAY);
    let count_late_entries = |fixture: &mut Fixture| {
        let page = PageRequest::default();
        (fixture
            .call(HEAD, |app| app.list_late_entries(&page))
            .entries)
            .len()
    };
    fixture.wait_for_value(2, count_late_entries);
    fixture.wait_for_texts(member, &[]);
    fixture.call(HEAD, |app| app.delete_late_entries(&[deleted_id]));
    fixture.call(HEAD, |app| app.keep_late_entries(&[kept_id]));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(count_late_entries(&mut fixture), 0);
    assert_eq!(fixture.list_texts(member), ["kept"]);
}

impl Fixture {
    /// Returns a second device of the office that has synced, and is offline from now on.
    fn add_stale_office_device(&mut self) -> NodeIndex {
        let laptop = self.link_device(OFFICE);
        self.network.run_for(DELIVERY_TIMEOUT);
        self.network.disconnect(laptop, RELAY);
        laptop
    }

    /// Appoints the head on `device`, in a record that outranks the next few of the other office device.
    fn write_newer_appointment(&mut self, device: NodeIndex, title: &str) {
        let officer = NewOfficer {
            name: HEAD_NAME.into(),
            title: title.into(),
            village_id: Some(self.village_id),
        };
        let head_id = self.get_user_id(HEAD);
        self.call(device, |app| {
            (0..5).try_for_each(|index| app.add_village(&format!("{index}村")).map(drop))?;
            app.set_officer(head_id, Some(officer))
        });
    }
}

#[test]
fn an_appointment_that_a_stale_office_device_repeats_hides_no_notice() {
    let mut fixture = Fixture::new(15);
    let laptop = fixture.add_stale_office_device();
    fixture.appoint_officer(HEAD, Some(fixture.village_id));
    fixture.publish_post(HEAD, "1", true);
    fixture.write_newer_appointment(laptop, "村长");
    fixture.network.connect(laptop, RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.publish_post(HEAD, "2", true);
    fixture.wait_for_texts(laptop, &["1", "2"]);
    let head_id = fixture.get_user_id(HEAD);
    fixture.call(laptop, |app| app.set_officer(head_id, None));
    fixture.publish_post(HEAD, "late", true);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.list_texts(OFFICE), ["1", "2"]);
}

#[test]
fn a_new_title_from_a_stale_office_device_does_not_undo_a_dismissal() {
    let (mut fixture, member) = Fixture::with_officer(16);
    let (laptop, head_id) = (fixture.add_stale_office_device(), fixture.get_user_id(HEAD));
    fixture.call(OFFICE, |app| app.set_officer(head_id, None));
    fixture.publish_post(HEAD, "late", true);
    fixture.write_newer_appointment(laptop, "村长");
    fixture.network.connect(laptop, RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let community = fixture.call(member, App::get_community).unwrap();
    assert_eq!((community.villages.len(), community.officers), (6, vec![]));
    assert_eq!(fixture.list_posts(member), []);
}

#[test]
fn a_stale_office_device_does_not_report_a_dismissal_without_effect() {
    let mut fixture = Fixture::new(17);
    let (laptop, head_id) = (fixture.add_stale_office_device(), fixture.get_user_id(HEAD));
    fixture.appoint_officer(HEAD, None);
    let result = (fixture.network).call(laptop, |app| app.set_officer(head_id, None));
    assert!(matches!(result, Err(Error::NotFound(_))), "{result:?}");
}

#[test]
fn a_dismissed_officer_hides_no_notice_by_revoking_its_device() {
    let (mut fixture, member) = Fixture::with_officer(18);
    let tablet = fixture.link_device(HEAD);
    let ended_id = fixture.publish_post(HEAD, "ended", true);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    // The primary's revocation will cover none of the tablet's notices.
    fixture.network.disconnect(HEAD, RELAY);
    fixture.call(tablet, |app| app.end_warning(ended_id, "all-clear"));
    fixture.publish_post(tablet, "current", true);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let (head_id, expected) = (fixture.get_user_id(HEAD), fixture.list_posts(member));
    assert_eq!(expected.len(), 3);
    fixture.call(OFFICE, |app| app.set_officer(head_id, None));
    let device_id = fixture.call(tablet, |app| Ok(app.get_device_id()));
    fixture.call(HEAD, |app| app.revoke_device(device_id));
    fixture.network.connect(HEAD, RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let new_device = fixture.link_device(member);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [member, new_device] {
        assert_eq!(fixture.list_posts(node), expected);
    }
}

#[test]
#[should_panic(expected = "the ended warning is current again")]
fn a_dismissal_keeps_an_all_clear_that_only_members_have_received() {
    let (mut fixture, member) = Fixture::with_officer(19);
    let warning_id = fixture.publish_post(HEAD, "warning", true);
    fixture.wait_for_texts(OFFICE, &["warning"]);
    fixture.network.set_blocked(OFFICE, RELAY, true);
    fixture.network.disconnect(OFFICE, RELAY);
    fixture.call(HEAD, |app| app.end_warning(warning_id, "all-clear"));
    fixture.wait_for_texts(member, &["all-clear", "warning"]);
    let head_id = fixture.get_user_id(HEAD);
    fixture.call(OFFICE, |app| app.set_officer(head_id, None));
    fixture.reconnect_node(OFFICE);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let posts = fixture.list_posts(member);
    let warning = posts.iter().find(|post| post.entry_id == warning_id);
    assert_eq!(
        warning.unwrap().kind,
        OfficialPostKind::EndedWarning,
        "the ended warning is current again"
    );
}

/// Withdraws the head's membership on an office device that lacks its appointment, then syncs that device.
fn withdraw_officer_on_stale_device() -> (Fixture, NodeIndex) {
    let mut fixture = Fixture::new(21);
    let (laptop, head_id) = (fixture.add_stale_office_device(), fixture.get_user_id(HEAD));
    fixture.appoint_officer(HEAD, None);
    fixture.call(laptop, |app| app.withdraw_member(head_id));
    fixture.network.connect(laptop, RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    (fixture, laptop)
}

#[test]
#[should_panic(expected = "the withdrawn member is still an officer")]
fn a_withdrawal_on_a_stale_office_device_dismisses_an_officer() {
    let (mut fixture, _) = withdraw_officer_on_stale_device();
    let officers = fixture.call(OFFICE, App::get_community).unwrap().officers;
    assert_eq!(officers, [], "the withdrawn member is still an officer");
}

#[test]
fn a_repeated_withdrawal_dismisses_an_officer_that_the_first_missed() {
    let (mut fixture, laptop) = withdraw_officer_on_stale_device();
    let head_id = fixture.get_user_id(HEAD);
    fixture.call(laptop, |app| app.withdraw_member(head_id));
    fixture.wait_for_value(vec![], |fixture| {
        fixture.call(OFFICE, App::get_community).unwrap().officers
    });
}
