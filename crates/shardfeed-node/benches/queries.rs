//! Times restart, timeline and search on one store, and checks each search against a linear scan.
//!
//! `cargo bench -p shardfeed-node --bench queries -- [ENTRY_COUNT]`

use std::path::Path;
use std::time::{Duration, Instant};

use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::{RngExt, SeedableRng};
use serde_json::json;
use shardfeed_core::SeededRng;
use shardfeed_node::app::AppConfig;
use shardfeed_node::app::feed::{
    Audience, EntryOrder, EntryQuery, NewEntry, PageRequest, TimelineEntry, TimelineQuery,
};
use shardfeed_node::{App, Result};
use shardfeed_store::Store;

const WORD_COUNT: usize = 50_000;
const LIKE_COUNT: usize = 300;
const PAGE_LIMIT: usize = 50;
const PAGE: PageRequest = PageRequest {
    limit: Some(PAGE_LIMIT),
    after: None,
};

fn create_zipf(rank_count: usize) -> WeightedIndex<f64> {
    WeightedIndex::new((1..=rank_count).map(|rank| 1.0 / rank as f64))
        .expect("the weights are positive")
}

/// Generates posts of 5 to 29 words, alternately in Chinese characters and Latin letters.
fn generate_texts(entry_count: usize, rng: &mut SeededRng) -> Vec<String> {
    let vocabularies =
        [('一', 3_500, 1..4), ('a', 26, 2..10)].map(|(first, character_count, lengths)| {
            let characters =
                create_zipf(character_count).map(|rank| (first..).nth(rank).unwrap_or(first));
            let generate_word = |_| {
                (0..rng.random_range(lengths.clone()))
                    .map(|_| characters.sample(rng))
                    .collect()
            };
            (0..WORD_COUNT).map(generate_word).collect::<Vec<String>>()
        });
    let word_ranks = create_zipf(WORD_COUNT);
    let generate_text = |index: usize| {
        let words = (0..rng.random_range(5..30))
            .map(|_| vocabularies[index % 2][word_ranks.sample(rng)].as_str());
        words.collect::<Vec<_>>().join(["", " "][index % 2])
    };
    (0..entry_count).map(generate_text).collect()
}

/// Draws substrings of 1 to 8 characters. Every other one is reversed, and then rarely matches.
fn generate_queries(texts: &[String], rng: &mut SeededRng) -> Vec<String> {
    let generate_query = |index| {
        let text = &texts[rng.random_range(0..texts.len())];
        let query: String = text.chars().skip(2).take(rng.random_range(1..=8)).collect();
        if index % 2 == 0 {
            query
        } else {
            query.chars().rev().collect()
        }
    };
    (0..400)
        .map(generate_query)
        .filter(|query| !query.trim().is_empty())
        .collect()
}

fn open_app(directory: &Path) -> Result<App> {
    let mut rng = SeededRng::seed_from_u64(1);
    let store = Store::open(directory, &mut rng)?;
    App::open(
        AppConfig::default(),
        store,
        rng,
        shardfeed_core::Instant::ZERO,
        1_800_000_000_000,
    )
}

fn print_time<T>(label: &str, operation: impl FnOnce() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    operation().inspect(|_| println!("{label}: {:.1?}", start.elapsed()))
}

fn print_percentiles(label: &str, mut times: Vec<Duration>) {
    times.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    let total: Duration = times.iter().sum();
    println!(
        "{label}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}; {} in {total:.1?}",
        times.len()
    );
}

fn populate_store(directory: &Path, texts: &[String]) -> Result<()> {
    let mut app = open_app(directory)?;
    print_time("publish", || {
        texts.chunks(1_000).try_for_each(|texts| {
            let create_entry =
                |text| NewEntry::new(Audience::Public("posts".into()), &json!({"text": text}));
            app.publish_entries(&texts.iter().map(create_entry).collect::<Vec<_>>())?;
            Ok(app.get_store().commit().map(drop)?)
        })
    })?;
    print_time("search without a match before indexing", || {
        let mut page = PAGE;
        loop {
            let found = app.search_entries("0123", &EntryQuery::default(), &page)?;
            assert!(found.entries.is_empty());
            page.after = found.next;
            if page.after.is_none() {
                return Ok(());
            }
        }
    })?;
    let store = app.get_store();
    println!(
        "size without indexes: {} MB",
        store.get_used_bytes()? / 1_000_000
    );
    print_time("timeline index", || {
        while store.get_timeline_backlog() > 0 {
            store.update_timeline(4_096)?;
            store.commit()?;
        }
        Ok(())
    })?;
    let mut times = Vec::new();
    while app.get_store().get_term_backlog() > 0 {
        let start = Instant::now();
        app.update_search_index()?;
        app.get_store().commit()?;
        times.push(start.elapsed());
    }
    print_percentiles("search index slice", times);
    println!(
        "size with indexes: {} MB",
        app.get_store().get_used_bytes()? / 1_000_000
    );
    Ok(())
}

fn time_search(app: &mut App, text: &str, texts: &[String]) -> Result<Duration> {
    let query = EntryQuery {
        order: EntryOrder::Newest,
        ..EntryQuery::default()
    };
    let start = Instant::now();
    let found = app.search_entries(text, &query, &PAGE)?;
    let time = start.elapsed();
    let words: Vec<_> = text.split_whitespace().collect();
    let expected = (1..=texts.len())
        .rev()
        .filter(|sequence| words.iter().all(|word| texts[sequence - 1].contains(word)));
    // A page may end early, but only with a cursor.
    let expected = expected.take(if found.next.is_some() {
        found.entries.len()
    } else {
        usize::MAX
    });
    assert!(
        found
            .entries
            .iter()
            .map(|item| item.entry.sequence as usize)
            .eq(expected),
        "wrong result for {text:?}"
    );
    if found.next.is_some() && found.entries.len() < PAGE_LIMIT {
        println!("short page for {text:?}: {} entries", found.entries.len());
    }
    Ok(time)
}

/// Times a page whose posts each have a like in each of [`LIKE_COUNT`] logs.
fn time_liked_page(app: &mut App) -> Result<()> {
    let posts = app.list_timeline(&TimelineQuery::default(), &PAGE)?.entries;
    let create_like = |post: &TimelineEntry| {
        NewEntry::new(
            Audience::Public("likes".into()),
            &json!({"target": post.entry.entry_id}),
        )
    };
    let likes = Vec::from_iter(posts.iter().map(create_like));
    for _ in 0..LIKE_COUNT {
        let log_id = app.publish_entries(&likes)?[0].log_id;
        app.close_log(log_id)?;
    }
    while !app.update_search_index()? {}
    app.get_store().commit()?;
    let mut times = Vec::new();
    for _ in 0..100 {
        let start = Instant::now();
        let page = app.list_timeline(&TimelineQuery::default(), &PAGE)?;
        times.push(start.elapsed());
        assert!(page.entries.iter().all(|post| post.own_like_id.is_some()));
    }
    print_percentiles("timeline page with 300 likes per post", times);
    Ok(())
}

fn main() -> Result<()> {
    let entry_count = std::env::args()
        .find_map(|argument| argument.parse().ok())
        .unwrap_or(1_000_000);
    let mut rng = SeededRng::seed_from_u64(2);
    let texts = generate_texts(entry_count, &mut rng);
    let directory = tempfile::tempdir().expect("a temporary directory can be created");
    populate_store(directory.path(), &texts)?;
    let mut app = print_time("open and first timeline page", || {
        let mut app = open_app(directory.path())?;
        let timeline = app.list_timeline(&TimelineQuery::default(), &PAGE)?;
        assert_eq!(timeline.entries[0].entry.sequence as usize, entry_count);
        Ok(app)
    })?;
    let (mut page, mut times) = (PAGE, Vec::new());
    for _ in 0..400 {
        let start = Instant::now();
        page.after = app.list_timeline(&TimelineQuery::default(), &page)?.next;
        times.push(start.elapsed());
    }
    print_percentiles("timeline page", times);
    let queries = generate_queries(&texts, &mut rng);
    let times = queries
        .iter()
        .map(|query| time_search(&mut app, query, &texts));
    print_percentiles("search page", times.collect::<Result<_>>()?);
    time_liked_page(&mut app)
}
