//! Trains a model. `training/README.md` has the commands that reproduce `src/model.bin`.
//!
//! Usage: `train SAMPLES MODEL [MIN_GAIN [DISCOUNT [MAX_LENGTH]]]`. Each line of `SAMPLES` is a
//! weight, a tab and a content.

mod count;
mod estimate;
mod write;

use anyhow::Context;

/// The parameters of the training.
struct Parameters {
    /// An n-gram is kept if it shortens the weighted samples by this many nats.
    min_gain: f64,
    /// The number of occurrences of each n-gram that count for its shorter contexts instead.
    discount: f64,
    /// The length of the longest n-grams.
    max_length: usize,
}

fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [samples_path, model_path, options @ ..] = &arguments[..] else {
        anyhow::bail!("usage: train SAMPLES MODEL [MIN_GAIN [DISCOUNT [MAX_LENGTH]]]");
    };
    let parse_option =
        |index: usize, default| options.get(index).map_or(Ok(default), |text| text.parse());
    let parameters = Parameters {
        min_gain: parse_option(0, 20.0)?,
        discount: parse_option(1, 1.0)?,
        max_length: parse_option(2, 7.0)? as usize,
    };
    let text = std::fs::read_to_string(samples_path)
        .with_context(|| format!("cannot read {samples_path}"))?;
    let samples = text.lines().map(|line| {
        let (weight, content) = line.split_once('\t').context("a sample has no tab")?;
        Ok((weight.parse()?, content))
    });
    let samples = samples.collect::<anyhow::Result<Vec<_>>>()?;
    let (symbols, mut ngrams) = count::count_ngrams(&samples, parameters.max_length);
    estimate::select_ngrams(&mut ngrams, &parameters);
    estimate::estimate_weights(&mut ngrams, &parameters);
    let model = write::encode_model(&symbols, &ngrams);
    let kept_count = ngrams.iter().filter(|ngram| ngram.is_kept).count() - 1;
    println!(
        "{} symbols, {kept_count} n-grams, {} bytes",
        symbols.len(),
        model.len()
    );
    shardfeed_compression::Model::parse(&model).context("the model does not parse")?;
    std::fs::write(model_path, model).with_context(|| format!("cannot write {model_path}"))
}
