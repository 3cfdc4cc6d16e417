//! The `[files]` table.

use serde::{Deserialize, Serialize};

/// Voice notes and photos that every member sends, and that devices fetch by the product's policy.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FilesConfig {
    /// The share of the entries after the history that are a voice note or a photo instead of a text.
    pub share: f64,
    /// The share of photos among those.
    pub photo_share: f64,
    /// The size of every voice note.
    pub voice_bytes: u32,
    /// The size of every photo.
    pub photo_bytes: u32,
    /// The size of every photo's preview.
    pub preview_bytes: u32,
    /// The share of a member's groups that the member reads.
    pub read_group_share: f64,
    /// The share of devices that open the first voice note or photo that arrives and that they lack.
    pub opening_device_share: f64,
}

impl Default for FilesConfig {
    fn default() -> Self {
        Self {
            share: 0.0,
            photo_share: 0.5,
            voice_bytes: 15_000,
            photo_bytes: 100_000,
            preview_bytes: 3_000,
            read_group_share: 0.25,
            opening_device_share: 0.1,
        }
    }
}

impl FilesConfig {
    /// Lists each value with its name and its valid range. A keeper takes files of up to 8 MiB.
    pub(super) fn list_bounds(&self) -> Vec<(&'static str, f64, std::ops::RangeInclusive<f64>)> {
        let shares = [
            ("share", self.share),
            ("photo_share", self.photo_share),
            ("read_group_share", self.read_group_share),
            ("opening_device_share", self.opening_device_share),
        ];
        let sizes = [
            ("voice_bytes", self.voice_bytes),
            ("photo_bytes", self.photo_bytes),
            ("preview_bytes", self.preview_bytes),
        ];
        (shares
            .map(|(name, share)| (name, share, 0.0..=1.0))
            .into_iter())
        .chain(sizes.map(|(name, size)| (name, size.into(), 16.0..=8e6)))
        .collect()
    }
}
