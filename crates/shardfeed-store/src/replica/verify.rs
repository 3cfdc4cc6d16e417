//! Verifying on the process's shared thread pool while the calling thread stores the results.

use std::sync::mpsc;

/// A smaller chunk loses the gain of batch verification.
const CHUNK_ITEMS_MIN: usize = 16;
/// A larger chunk delays the first insertion.
const CHUNK_ITEMS_MAX: usize = 32;

/// Applies `verify_chunk` to consecutive chunks of `items`, and passes each result to
/// `consume_chunk`, in order, while later chunks are still being verified.
///
/// The chunks do not depend on the number of threads, so a simulation replays on any machine.
pub(super) fn verify_and_consume<Item: Send, Output: Send, Error>(
    items: Vec<Item>,
    verify_chunk: fn(Vec<Item>) -> Output,
    mut consume_chunk: impl FnMut(Output) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut chunks = split_into_chunks(items).into_iter();
    // A thread of the pool must not block on the pool.
    if chunks.len() <= 1
        || rayon::current_thread_index().is_some()
        || rayon::current_num_threads() == 1
    {
        return chunks.map(verify_chunk).try_for_each(consume_chunk);
    }
    let first_chunk = chunks.next();
    rayon::in_place_scope_fifo(|scope| {
        let mut receivers = Vec::new();
        for chunk in chunks {
            let (sender, receiver) = mpsc::sync_channel(1);
            scope.spawn_fifo(move |_| drop(sender.send(verify_chunk(chunk))));
            receivers.push(receiver);
        }
        let later_outputs = receivers.iter().filter_map(|receiver| receiver.recv().ok());
        first_chunk
            .map(verify_chunk)
            .into_iter()
            .chain(later_outputs)
            .try_for_each(&mut consume_chunk)
    })
}

fn split_into_chunks<Item>(items: Vec<Item>) -> Vec<Vec<Item>> {
    let chunk_size = (items.len() / 8).clamp(CHUNK_ITEMS_MIN, CHUNK_ITEMS_MAX);
    let (mut items, mut chunks) = (items.into_iter(), Vec::new());
    while items.len() > 0 {
        let item_count = if items.len() < chunk_size + CHUNK_ITEMS_MIN {
            items.len()
        } else {
            chunk_size
        };
        chunks.push(items.by_ref().take(item_count).collect());
    }
    chunks
}
