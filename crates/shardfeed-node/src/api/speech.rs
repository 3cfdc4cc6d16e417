//! Encodes voice notes as MP3, which every supported browser plays. See journal/voice-format.md.

use rusty_mp3::{Mp3Encoder, Mp3EncoderConfig};

use crate::handle::run_blocking;
use crate::{Error, Result};

const SAMPLE_RATE: u32 = 16_000;
const BYTES_PER_SECOND: usize = 2 * SAMPLE_RATE as usize;
const KILOBITS_PER_SECOND: u32 = 24;
/// The most bytes that [`encode_speech`] takes, which last for 30 minutes.
pub const MAX_SPEECH_BYTES: usize = 30 * 60 * BYTES_PER_SECOND;

/// Encodes `samples` at 24 kbit/s. They are mono, 16 kHz, and signed 16-bit little-endian.
pub async fn encode_speech(samples: Vec<u8>) -> Result<Vec<u8>> {
    let byte_count = samples.len();
    if byte_count == 0 || !byte_count.is_multiple_of(2) || byte_count > MAX_SPEECH_BYTES {
        return Err(Error::InvalidArgument(format!(
            "the samples have {byte_count} bytes, expected an even number from 2 to {MAX_SPEECH_BYTES}"
        )));
    }
    let encode = move || {
        let mut encoder = Mp3Encoder::new(Mp3EncoderConfig {
            bitrate_kbps: KILOBITS_PER_SECOND,
            vbr_quality: None,
        });
        (encoder.push_pcm_s16le(&samples, 1, SAMPLE_RATE)).map_err(|error| {
            Error::InvalidArgument(format!("cannot encode the samples: {error}"))
        })?;
        encoder.finish();
        Ok(Vec::from_iter(
            std::iter::from_fn(|| encoder.next_packet().ok()).flatten(),
        ))
    };
    run_blocking(encode).await.ok_or(Error::Stopped)?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_minute_takes_180_kb_and_malformed_samples_are_refused() {
        let samples = (0..60 * SAMPLE_RATE)
            .flat_map(|index| (((index as f32 * 0.17).sin() * 9_000.0) as i16).to_le_bytes());
        let encoded = encode_speech(samples.collect()).await.unwrap();
        assert!(
            (180_000..181_000).contains(&encoded.len()),
            "{} bytes",
            encoded.len()
        );
        assert!(!encode_speech(vec![0; 2]).await.unwrap().is_empty());
        for byte_count in [0, 3, MAX_SPEECH_BYTES + 2] {
            encode_speech(vec![0; byte_count]).await.unwrap_err();
        }
    }
}
