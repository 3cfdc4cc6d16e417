//! Entries that the API refuses to write.

use std::time::Duration;

use shardfeed_core::Topic;
use shardfeed_core::log::Tombstone;
use shardfeed_store::LogKind;

use super::{NewOfficialPost, OfficialPostQuery};
use crate::app::feed::PageRequest;
use crate::testing::{Network, NodeIndex};
use crate::{App, Result};

const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);

/// Appends a tombstone for every entry of this user's community logs, like a modified client.
fn append_tombstones(app: &mut App) -> Result<()> {
    let topic = Topic::User(app.get_user_id());
    for log in app.store.list_logs_of_kind(&topic, LogKind::Public)? {
        let purpose = log.scope.as_purpose();
        let Some(purpose) = purpose.filter(|purpose| purpose.starts_with("community.")) else {
            continue;
        };
        for entry in app.store.read_entries(log.key, 1..=log.head.sequence)? {
            let tombstone = Tombstone {
                log_id: log.head.log_id,
                sequence: entry.sequence,
                entry_hash: Some(entry.hash),
            };
            app.append_deletion(&app.get_public_spec(purpose)?, None, &tombstone)?;
        }
    }
    Ok(())
}

fn publish_posts(app: &mut App) -> Result<()> {
    [false, true].into_iter().try_for_each(|is_urgent| {
        let post = NewOfficialPost {
            text: "撤离".into(),
            is_urgent,
            ..NewOfficialPost::default()
        };
        app.publish_official_post(&post).map(drop)
    })
}

#[test]
fn tombstones_erase_no_record_post_or_notice() {
    let mut network = Network::new(1);
    let (relay, office) = (network.add_relay(), network.add_device());
    network.connect(office, relay);
    let poster = network.call(office, |app| {
        app.create_community("五羊合作社")?;
        let village_id = app.add_village("青山村")?;
        publish_posts(app)?;
        app.issue_poster(village_id, 2)
    });
    let code = poster.unwrap().code.unwrap();
    let add_member = |network: &mut Network| {
        let member = network.add_device();
        network.connect(member, relay);
        network.call(member, |app| app.enrol(&code)).unwrap();
        network.run_for(DELIVERY_TIMEOUT);
        member
    };
    let count_posts = |network: &mut Network, node: NodeIndex| {
        let (query, page) = (OfficialPostQuery::default(), PageRequest::default());
        let list = network.call(node, |app| app.list_official_posts(&query, &page));
        list.unwrap().posts.len()
    };
    let early_member = add_member(&mut network);
    network.call(office, append_tombstones).unwrap();
    assert_eq!(count_posts(&mut network, office), 2);
    // The logs still replicate beyond the tombstones.
    network.call(office, publish_posts).unwrap();
    network.run_for(DELIVERY_TIMEOUT);
    network.restart_node_after_rebuild(relay).unwrap();
    let late_member = add_member(&mut network);
    for node in [office, early_member, late_member] {
        assert_eq!(count_posts(&mut network, node), 4);
    }
}
