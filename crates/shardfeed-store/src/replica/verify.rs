//! Spreading batch verification over the process's shared thread pool.

use rayon::prelude::*;

/// Below this many signatures per thread, batch verification loses more than parallelism gains.
const CHUNK_ITEMS_MIN: usize = 12;

/// Applies `verify_chunk` to consecutive chunks of `items` and concatenates the results. The output
/// does not depend on the number of threads.
pub(super) fn verify_in_parallel<Item: Send, Output: Send>(
    items: Vec<Item>,
    verify_chunk: impl Fn(Vec<Item>) -> Vec<Output> + Send + Sync,
) -> Vec<Output> {
    if items.len() < 2 * CHUNK_ITEMS_MIN {
        return verify_chunk(items);
    }
    let chunk_count = rayon::current_num_threads().min(items.len() / CHUNK_ITEMS_MIN);
    let chunk_size = items.len().div_ceil(chunk_count);
    items
        .into_par_iter()
        .chunks(chunk_size)
        .flat_map_iter(verify_chunk)
        .collect()
}
