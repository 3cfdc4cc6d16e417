use serde_json::json;

use super::super::NewGroup;
use crate::app::feed::{Audience, EntryQuery, NewEntry, PageRequest};
use crate::testing::Network;
use crate::{App, Result};

fn count_results(app: &mut App) -> Result<usize> {
    while !app.prepare_search()? {}
    let page = app.search_entries("oolong", &EntryQuery::default(), &PageRequest::default())?;
    Ok(page.entries.len())
}

#[test]
fn a_late_key_makes_messages_searchable_behind_ones_that_stay_sealed() {
    let mut network = Network::new(1);
    let node = network.add_device();
    let group_ids = [600, 40].map(|message_count| {
        let result = network.call(node, |app| {
            let group_id = app.create_group(NewGroup {
                name: "Tea".into(),
                ..NewGroup::default()
            })?;
            for _ in 0..message_count {
                app.publish_entry(&NewEntry::new(
                    Audience::Group(group_id),
                    &json!({"text": "oolong"}),
                ))?;
            }
            Ok(group_id)
        });
        result.unwrap()
    });
    let counts = network.call(node, |app| {
        let [_, keys] = group_ids.map(|group_id| {
            app.update_stored_group(group_id, |record| std::mem::take(&mut record.keys))
                .unwrap()
        });
        while !app.update_search_index()? {}
        let sealed_count = count_results(app)?;
        app.update_stored_group(group_ids[1], |record| record.keys = keys)?;
        Ok([sealed_count, count_results(app)?])
    });
    assert_eq!(counts.unwrap(), [0, 40]);
}
