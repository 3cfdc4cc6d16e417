//! Prints the size and speed of a model on files with one content per line.
//!
//! Usage: `evaluate MODEL CONTENTS...`

use std::time::Instant;

use anyhow::{Context, ensure};
use shardfeed_compression::Model;

fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let (model_path, paths) =
        (arguments.split_first()).context("usage: evaluate MODEL CONTENTS...")?;
    let bytes = std::fs::read(model_path).with_context(|| format!("cannot read {model_path}"))?;
    let start = Instant::now();
    let model = Model::parse(&bytes).context("the model does not parse")?;
    println!("{} bytes, parsed in {:.1?}", bytes.len(), start.elapsed());
    for path in paths {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
        let contents = Vec::from_iter(text.lines());
        let start = Instant::now();
        let compressed = Vec::from_iter(
            (contents.iter()).map(|content| model.compress_content(content.as_bytes())),
        );
        let (compression_time, start) = (start.elapsed(), Instant::now());
        let mut stored_bytes = 0;
        for (content, compressed) in contents.iter().zip(&compressed) {
            stored_bytes += compressed.as_ref().map_or(content.len(), Vec::len);
            if let Some(compressed) = compressed {
                ensure!(
                    model.decompress_content(compressed)? == *content,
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
