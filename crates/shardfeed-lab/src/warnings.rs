//! Counts the warnings that the nodes of this process log, such as rejected links, by reason, and
//! their repairs by cause.

use std::collections::BTreeMap;
use std::fmt::{Debug, Write};

use parking_lot::Mutex;
use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::Layer;
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::layer::Context;
use tracing_subscriber::registry::LookupSpan;

/// Further distinct texts are counted as [`OTHER_TEXT`].
const MAX_TEXT_COUNT: usize = 64;
const OTHER_TEXT: &str = "other";

/// The router logs the start of each repair with this field.
const REPAIR_FIELD: &str = "repair_cause";

static COUNTS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());
static REPAIR_COUNTS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());

/// Creates the `tracing` layer that counts warnings, errors and repairs.
pub fn create_counting_layer<S: Subscriber + for<'a> LookupSpan<'a>>() -> impl Layer<S> {
    let filter = filter_fn(|metadata| {
        *metadata.level() <= Level::WARN || metadata.fields().field(REPAIR_FIELD).is_some()
    });
    EventCounter.with_filter(filter.with_max_level_hint(Level::DEBUG))
}

/// Returns the counts since the previous call.
pub(crate) fn take_warning_counts() -> BTreeMap<String, u64> {
    std::mem::take(&mut COUNTS.lock())
}

/// Returns the repairs since the previous call, by cause.
pub(crate) fn take_repair_counts() -> BTreeMap<String, u64> {
    std::mem::take(&mut REPAIR_COUNTS.lock())
}

struct EventCounter;

impl<S: Subscriber> Layer<S> for EventCounter {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        if *event.metadata().level() > Level::WARN {
            return event.record(&mut |field: &Field, value: &dyn Debug| {
                if field.name() == REPAIR_FIELD {
                    let cause = format!("{value:?}").replace('"', "");
                    *REPAIR_COUNTS.lock().entry(cause).or_default() += 1;
                }
            });
        }
        let mut text = String::new();
        event.record(&mut |field: &Field, value: &dyn Debug| {
            if matches!(field.name(), "message" | "reason" | "error") {
                let separator = if text.is_empty() { "" } else { ": " };
                write!(text, "{separator}{value:?}").ok();
            }
        });
        let (mut text, mut counts) = (mask_values(&text), COUNTS.lock());
        if counts.len() >= MAX_TEXT_COUNT && !counts.contains_key(&text) {
            text = OTHER_TEXT.into();
        }
        *counts.entry(text).or_default() += 1;
    }
}

/// Replaces each word that has a digit by `#`, so that ids and sizes do not split a reason.
fn mask_values(text: &str) -> String {
    let words = text.split(' ').map(|word| {
        if word.contains(char::is_numeric) {
            "#"
        } else {
            word
        }
    });
    words.collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    use tracing_subscriber::layer::SubscriberExt;

    use super::*;

    #[test]
    fn warnings_that_differ_only_in_values_share_a_count() {
        let subscriber = tracing_subscriber::registry().with(create_counting_layer());
        tracing::subscriber::with_default(subscriber, || {
            tracing::info!("connected");
            tracing::debug!(repair_cause = "its delta failed", "repairing a port");
            for reason in ["invalid length 7", "invalid length 90"] {
                tracing::warn!(address = "peer:1", %reason, "disconnecting peer");
            }
        });
        let expected = [("disconnecting peer: invalid length #".to_owned(), 2)];
        assert_eq!(take_warning_counts(), expected.into());
        let expected = [("its delta failed".to_owned(), 1)];
        assert_eq!(take_repair_counts(), expected.into());
    }
}
