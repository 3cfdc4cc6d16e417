//! Entry content, page cursors and search queries, against a populated store.

use std::cell::RefCell;

use serde_json::json;
use shardfeed_node::app::feed::{Audience, EntryQuery, LogQuery, PageRequest, TimelineQuery};
use shardfeed_node::{App, Error, Result};

use crate::Seeds;
use crate::fixture::{AUTHOR, FIXTURE, open_app};

const PURPOSES: [&str; 3] = ["posts", "likes", "profile"];

thread_local! {
    static READER: RefCell<App> = FIXTURE.with_borrow(|fixture| open_app(fixture.stores[AUTHOR].copy_to_memory().unwrap())).into();
}

/// Panics unless `result` is a success or an error that blames the input.
fn accept_result<T>(result: Result<T>) -> Option<T> {
    match result {
        Err(Error::InvalidArgument(_) | Error::LimitExceeded(_) | Error::NotFound(_)) => None,
        result => Some(result.unwrap()),
    }
}

/// Signs arbitrary bytes as content, as a modified peer can. No query may fail afterwards.
pub(crate) fn index_content(input: &[u8]) -> Option<()> {
    let (selector, content) = input.split_first()?;
    FIXTURE.with_borrow_mut(|fixture| {
        let purpose = PURPOSES.get(usize::from(*selector) % (PURPOSES.len() + 1));
        let audience = purpose.map_or(Audience::Group(fixture.group_id), |purpose| {
            Audience::Public((*purpose).into())
        });
        fixture.run_app(AUTHOR, |app| {
            let entries = accept_result(app.publish_bytes(&audience, &[content]))?;
            app.update_search_index().unwrap();
            let entry = app.get_entry(entries[0].entry_id).unwrap();
            serde_json::from_str::<serde_json::Value>(&serde_json::to_string(&entry).unwrap())
                .expect("a client can parse the reply");
            app.get_profile(app.get_user_id()).unwrap();
            for result in list_next_cursors(app, &PageRequest::default()) {
                result.unwrap();
            }
            Some(())
        })
    })
}

pub(crate) fn create_content_seeds() -> Seeds {
    let page = READER
        .with_borrow_mut(|app| app.list_entries(&EntryQuery::default(), &PageRequest::default()));
    let entry_id = page.unwrap().entries[0].entry_id;
    let contents = [
        json!({"text": "Ｒｉｃｅ harvest 水稻", "reply_to": entry_id}),
        json!({"target": entry_id, "liked": true}),
        json!({"name": "李", "about": "\u{0}\"\\"}),
        json!({"text": "a", "files": [{"name": "b.png", "size": 1.5e3, "blob_id": null}]}),
    ];
    (0..)
        .zip(contents)
        .map(|(selector, content)| [vec![selector], content.to_string().into()].concat())
        .collect()
}

/// Reads `page` of every list and returns each one's `next` cursor.
fn list_next_cursors(app: &mut App, page: &PageRequest) -> [Result<Option<String>>; 7] {
    let query = EntryQuery::default();
    [
        app.list_entries(&query, page).map(|list| list.next),
        app.list_timeline(&TimelineQuery::default(), page)
            .map(|list| list.next),
        app.search_entries("harvest", &query, page)
            .map(|list| list.next),
        app.list_logs(&LogQuery::default(), page)
            .map(|list| list.next),
        app.list_forks(page).map(|list| list.next),
        app.list_follows(page).map(|list| list.next),
        app.list_unread(page).map(|list| list.next),
    ]
}

/// Uses the input as a cursor both literally and in hexadecimal.
pub(crate) fn read_pages(input: &[u8]) -> Option<()> {
    let hexadecimal = input.iter().map(|byte| format!("{byte:02x}")).collect();
    let results = [String::from_utf8_lossy(input).into_owned(), hexadecimal].map(|after| {
        let page = PageRequest {
            limit: Some(1),
            after: Some(after),
        };
        READER
            .with_borrow_mut(|app| list_next_cursors(app, &page))
            .map(accept_result)
    });
    results
        .as_flattened()
        .iter()
        .any(Option::is_some)
        .then_some(())
}

pub(crate) fn create_cursor_seeds() -> Seeds {
    let page = PageRequest {
        limit: Some(1),
        after: None,
    };
    let cursors = READER.with_borrow_mut(|app| list_next_cursors(app, &page));
    cursors
        .into_iter()
        .filter_map(Result::unwrap)
        .map(String::into_bytes)
        .collect()
}

pub(crate) fn search_text(input: &[u8]) -> Option<()> {
    let text = String::from_utf8_lossy(input);
    let result = READER.with_borrow_mut(|app| {
        app.search_entries(&text, &EntryQuery::default(), &PageRequest::default())
    });
    accept_result(result).map(drop)
}

pub(crate) fn create_search_seeds() -> Seeds {
    [
        "harvest",
        "水",
        "ＲＩＣＥ 收割",
        "\"a\" OR b* -c:%_",
        "İßﷺ🌾",
    ]
    .map(Vec::from)
    .into()
}
