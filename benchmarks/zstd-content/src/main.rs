//! Trains a dictionary on the context model's samples, and prints what its `evaluate` prints.
//!
//! Usage: `shardfeed-zstd-benchmark SAMPLES DICTIONARY DICTIONARY_BYTES CONTENTS...`

use std::time::Instant;

use anyhow::{Context, ensure};
use rand::{RngExt, SeedableRng};
use shardfeed_zstd_benchmark::Codec;

fn train_dictionary(samples_path: &str, dictionary_bytes: usize) -> anyhow::Result<Vec<u8>> {
    let (text, mut samples) = (std::fs::read_to_string(samples_path)?, Vec::new());
    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    for line in text.lines() {
        let (weight, content) = line.split_once('\t').context("a sample has no tab")?;
        let copy_count = (weight.parse::<f64>()? + rng.random::<f64>()) as usize;
        samples.extend(std::iter::repeat_n(content, copy_count));
    }
    rand::seq::SliceRandom::shuffle(&mut samples[..], &mut rng);
    Ok(zstd::dict::from_samples(&samples, dictionary_bytes)?)
}

fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [samples_path, dictionary_path, dictionary_bytes, paths @ ..] = &arguments[..] else {
        anyhow::bail!("expected SAMPLES DICTIONARY DICTIONARY_BYTES CONTENTS...");
    };
    if !std::fs::exists(dictionary_path)? {
        std::fs::write(
            dictionary_path,
            train_dictionary(samples_path, dictionary_bytes.parse()?)?,
        )?;
    }
    let mut codec = Codec::new(&std::fs::read(dictionary_path)?)?;
    for path in paths {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
        let contents = Vec::from_iter(text.lines());
        let start = Instant::now();
        let compressed = contents
            .iter()
            .map(|content| codec.compress_content(content.as_bytes()));
        let compressed = compressed.collect::<Result<Vec<_>, _>>()?;
        let (compression_time, start) = (start.elapsed(), Instant::now());
        let mut stored_bytes = 0;
        for (content, compressed) in contents.iter().zip(&compressed) {
            stored_bytes += compressed.as_ref().map_or(content.len(), Vec::len);
            if let Some(compressed) = compressed {
                ensure!(
                    codec.decompress_content(compressed)? == content.as_bytes(),
                    "{content} changed"
                );
            }
        }
        let (content_bytes, count) = (contents.concat().len(), contents.len());
        println!(
            "{path}: {count} contents, mean {:.1} B, ratio {:.3}, {:.1?} to compress, {:.1?} to decompress",
            content_bytes as f64 / count as f64,
            stored_bytes as f64 / content_bytes as f64,
            compression_time / count as u32,
            start.elapsed() / count as u32,
        );
    }
    Ok(())
}
