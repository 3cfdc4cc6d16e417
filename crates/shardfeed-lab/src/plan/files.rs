//! Which entries are voice notes or photos, and who reads them. Each is drawn apart from the rest of
//! the plan, so a scenario has the same entries with files and without.

use data_encoding::BASE64;
use rand::{Rng, RngExt};
use shardfeed_core::BlobId;

use super::content::{MIN_CONTENT_BYTES, generate_content, parse_entry_index};
use super::{Delivery, EntryIndex, GroupIndex, MemberIndex, NodeIndex, Plan, Role, derive_rng};

/// One attachment of an entry: its index among them, and its size.
pub type FilePart = (u32, u32);

impl Plan {
    /// Lists the attachments of `entry`: none, a voice note, or a photo and its preview. An injected
    /// entry has none, because no node runs its author.
    pub fn list_file_parts(&self, entry: EntryIndex) -> Vec<FilePart> {
        let (config, planned) = (&self.scenario.files, self.traffic.get_entry(entry));
        if config.share == 0.0
            || planned.time_s < self.history_end_s
            || planned.blob_bytes > 0
            || !matches!(planned.delivery, Delivery::Preloaded | Delivery::Published)
        {
            return Vec::new();
        }
        let mut rng = derive_rng(self.scenario.seed, "file kind", &[entry]);
        match (
            rng.random_bool(config.share),
            rng.random_bool(config.photo_share),
        ) {
            (false, _) => Vec::new(),
            (true, false) => vec![(0, config.voice_bytes)],
            (true, true) => vec![(0, config.photo_bytes), (1, config.preview_bytes)],
        }
    }

    /// Generates the bytes of an attachment of `entry`. They start like no format whose metadata is removed.
    pub fn generate_file(&self, entry: EntryIndex, (index, size): FilePart) -> Vec<u8> {
        let mut content = vec![0; size as usize];
        derive_rng(self.scenario.seed, "file", &[entry, index]).fill_bytes(&mut content);
        content[..16].fill(b'-');
        content
    }

    /// Generates the app's JSON for the attachments `blob_ids` of `entry`. Its text is only the entry's index.
    pub fn generate_file_content(&self, entry: EntryIndex, blob_ids: &[BlobId]) -> String {
        let (seed, config) = (self.scenario.seed, &self.scenario.files);
        let attachments = match blob_ids {
            [photo_id, preview_id] => {
                let mut colours = [0; 75];
                derive_rng(seed, "file colours", &[entry]).fill_bytes(&mut colours);
                format!(
                    concat!(
                        r#"{{"blob_id":"{}","size":{},"name":"photo.jpg","media_type":"image/jpeg","#,
                        r#""width":1440,"height":1080,"preview":"{}"}},"#,
                        r#"{{"blob_id":"{}","size":{},"name":"preview.jpg","media_type":"image/jpeg","#,
                        r#""is_preview":true}}"#,
                    ),
                    photo_id,
                    config.photo_bytes,
                    BASE64.encode(&colours),
                    preview_id,
                    config.preview_bytes,
                )
            }
            _ => format!(
                r#"{{"blob_id":"{}","size":{},"name":"voice.mp3","media_type":"audio/mpeg","duration_s":5}}"#,
                blob_ids[0], config.voice_bytes
            ),
        };
        let text = generate_content(seed, entry, MIN_CONTENT_BYTES);
        format!(
            r#"{},"attachments":[{attachments}]}}"#,
            text.trim_end_matches('}')
        )
    }

    /// Returns the entry whose index starts `content`, if that entry has attachments.
    pub fn find_file_entry(&self, content: &str) -> Option<EntryIndex> {
        parse_entry_index(content).filter(|&entry| {
            (entry as usize) < self.traffic.entries.len() && !self.list_file_parts(entry).is_empty()
        })
    }

    /// Whether `member` reads `group`.
    pub fn is_group_read(&self, member: MemberIndex, group: GroupIndex) -> bool {
        let config = &self.scenario.files;
        config.share > 0.0
            && derive_rng(self.scenario.seed, "read group", &[member, group])
                .random_bool(config.read_group_share)
    }

    /// Whether the user of `node` opens a file.
    pub fn is_opening_device(&self, node: NodeIndex) -> bool {
        self.topology.get_node(node).role == Role::Device
            && derive_rng(self.scenario.seed, "opening device", &[node])
                .random_bool(self.scenario.files.opening_device_share)
    }
}
