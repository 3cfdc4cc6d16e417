use serde_json::json;

use crate::app::feed::{Audience, EntryQuery, NewEntry, PageRequest};
use crate::app::groups::NewGroup;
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
    let counts = network.call(node, |app| {
        let mut removed_keys = Vec::new();
        for message_count in [600, 40] {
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
            let keys = app.update_record(group_id, |record| std::mem::take(&mut record.keys))?;
            removed_keys.push((group_id, keys));
        }
        while !app.update_search_index()? {}
        let sealed_count = count_results(app)?;
        let (group_id, keys) = removed_keys.pop().unwrap();
        app.update_record(group_id, |record| record.keys = keys)?;
        Ok([sealed_count, count_results(app)?])
    });
    assert_eq!(counts.unwrap(), [0, 40]);
}
