//! Which files a device fetches before they are opened, and the limits that its user has set.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardfeed_core::{BlobId, GroupId};
use shardfeed_store::{ContentEntry, Store};

use crate::app::Action;
use crate::app::feed::Content;
use crate::{App, Event, Result};

shardfeed_store::define_tables! {
    const SETTINGS: Table<(), Settings> = ("files/prefetch settings", Copied, Machine);
    const USAGE: Table<(), Usage> = ("volatile/files/prefetch usage", Salvaged, Machine);
    /// The day on which the user last read each chat.
    const READ_DAYS: Table<GroupId, Day> = ("volatile/files/read days", Derived, User);
    const QUEUE: Table<BlobId, QueuedFile> = ("volatile/files/prefetch queue", Derived, User);
}

/// Larger files are fetched only when they are opened.
const MAX_PREFETCHED_BYTES: u64 = 1_000_000;
/// A picture up to this size is fetched like a preview.
const MAX_PREVIEW_BYTES: u64 = 16_000;
/// The queue keeps this many of the newest files from any source, and as many from the LAN.
const MAX_QUEUE_LENGTH: usize = 200;
const MAX_FILES_PER_ENTRY: usize = 60;
/// A chat counts as read for this many days.
const READ_DAY_COUNT: Day = 14;
const DEFAULT_DAILY_BYTES: u64 = 20_000_000;
const MS_PER_DAY: u64 = 86_400_000;

/// Days since the Unix epoch.
type Day = u64;

/// The kind of network that a device's host has reported.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NetworkKind {
    /// Wi-Fi, a cable, or a network that the host cannot identify.
    #[default]
    Wifi,
    /// Mobile data.
    Mobile,
    /// Any network while the system's data saver is on. Nothing is prefetched from outside the LAN.
    DataSaver,
}

/// A change of the settings for prefetching files. Absent fields keep their value.
#[derive(Debug, Clone, Copy, Default, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PrefetchSettings {
    /// Whether nothing is prefetched from outside the LAN while `network` is `mobile`.
    pub wifi_only: Option<bool>,
    /// The most bytes prefetched from outside the LAN in one UTC day. The default is 20 MB.
    pub daily_bytes_max: Option<u64>,
    /// The present network. The host application reports each change.
    pub network: Option<NetworkKind>,
}

/// The settings for prefetching files, and their effect.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct PrefetchStatus {
    /// Whether nothing is prefetched from outside the LAN while `network` is `mobile`.
    pub wifi_only: bool,
    /// The most bytes prefetched from outside the LAN in one UTC day.
    pub daily_bytes_max: u64,
    /// The network that the host application reported last.
    pub network: NetworkKind,
    /// The bytes prefetched from outside the LAN today.
    pub daily_bytes_used: u64,
    /// The queued files that the settings allow, except those that no peer could supply.
    pub pending_file_count: u64,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Settings {
    is_wifi_only: bool,
    daily_bytes_max: u64,
    network: NetworkKind,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            is_wifi_only: false,
            daily_bytes_max: DEFAULT_DAILY_BYTES,
            network: NetworkKind::default(),
        }
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Usage {
    day: Day,
    byte_count: u64,
}

/// A file that waits to be prefetched.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct QueuedFile {
    pub(crate) timestamp_ms: u64,
    /// The size that the entry declares. A larger file is not fetched.
    pub(crate) size: u64,
    /// Whether it is a full picture, which is fetched only from the LAN.
    pub(crate) is_lan_only: bool,
    pub(crate) failure_count: u32,
}

/// The stored state of prefetching.
#[derive(Default)]
pub(crate) struct PrefetchQueue {
    settings: Settings,
    usage: Usage,
    read_days: BTreeMap<GroupId, Day>,
    files: BTreeMap<BlobId, QueuedFile>,
    /// Whether a file or a setting has changed since the engine last looked.
    is_changed: bool,
}

impl PrefetchQueue {
    pub(super) fn load(store: &Store) -> Result<Self> {
        Ok(Self {
            settings: store.get_row(SETTINGS, &())?.unwrap_or_default(),
            usage: store.get_row(USAGE, &())?.unwrap_or_default(),
            read_days: BTreeMap::from_iter(store.list_rows(READ_DAYS)?),
            files: BTreeMap::from_iter(store.list_rows(QUEUE)?),
            is_changed: true,
        })
    }

    pub(crate) fn get_files(&self) -> &BTreeMap<BlobId, QueuedFile> {
        &self.files
    }

    pub(crate) fn is_changed(&self) -> bool {
        self.is_changed
    }

    /// Returns how many more bytes may be prefetched from outside the LAN today.
    pub(crate) fn get_allowance(&self, wall_clock_ms: u64) -> u64 {
        match self.settings.network {
            NetworkKind::DataSaver => 0,
            NetworkKind::Mobile if self.settings.is_wifi_only => 0,
            _ => (self.settings.daily_bytes_max).saturating_sub(self.get_used_bytes(wall_clock_ms)),
        }
    }

    /// Returns the time until the daily limit starts again.
    pub(crate) fn get_remaining_day_ms(wall_clock_ms: u64) -> u64 {
        MS_PER_DAY - wall_clock_ms % MS_PER_DAY
    }

    fn charge_bytes(
        &mut self,
        store: &mut Store,
        wall_clock_ms: u64,
        byte_count: u64,
    ) -> Result<()> {
        self.usage = Usage {
            byte_count: self.get_used_bytes(wall_clock_ms) + byte_count,
            day: wall_clock_ms / MS_PER_DAY,
        };
        if !store.is_disk_full() {
            store.put_row(USAGE, &(), &self.usage)?;
        }
        Ok(())
    }

    /// Adds, replaces or removes a file. On a full disk the change lasts only until a restart.
    pub(super) fn set_file(
        &mut self,
        store: &mut Store,
        blob_id: BlobId,
        file: Option<QueuedFile>,
    ) -> Result<()> {
        let previous = match file {
            Some(file) => self.files.insert(blob_id, file),
            None => self.files.remove(&blob_id),
        };
        self.is_changed |= file.or(previous).is_some();
        match (file, previous) {
            _ if store.is_disk_full() => {}
            (Some(file), _) => store.put_row(QUEUE, &blob_id, &file)?,
            (None, Some(_)) => drop(store.delete_row(QUEUE, &blob_id)?),
            (None, None) => {}
        }
        Ok(())
    }

    fn get_used_bytes(&self, wall_clock_ms: u64) -> u64 {
        u64::from(self.usage.day == wall_clock_ms / MS_PER_DAY) * self.usage.byte_count
    }

    fn is_recently_read(&self, group_id: GroupId, wall_clock_ms: u64) -> bool {
        (self.read_days.get(&group_id))
            .is_some_and(|day| day.abs_diff(wall_clock_ms / MS_PER_DAY) <= READ_DAY_COUNT)
    }

    /// Queues `file`, and drops the oldest of its kind beyond [`MAX_QUEUE_LENGTH`].
    fn push_file(&mut self, store: &mut Store, blob_id: BlobId, file: QueuedFile) -> Result<()> {
        let others = (self.files.iter()).filter(|(other_id, other)| {
            other.is_lan_only == file.is_lan_only && **other_id != blob_id
        });
        if others.clone().count() >= MAX_QUEUE_LENGTH
            && let Some((&oldest_id, oldest)) = others.min_by_key(|(_, other)| other.timestamp_ms)
        {
            if oldest.timestamp_ms > file.timestamp_ms {
                return Ok(());
            }
            self.set_file(store, oldest_id, None)?;
        }
        self.set_file(store, blob_id, Some(file))
    }
}

impl App {
    /// Returns the settings for prefetching files, and their effect.
    pub fn get_prefetch_status(&self) -> PrefetchStatus {
        let queue = &self.attachments.prefetch;
        let allowance = queue.get_allowance(self.wall_clock_ms);
        let pending_files = (queue.files.values())
            .filter(|file| !file.is_lan_only && file.failure_count == 0 && file.size <= allowance);
        PrefetchStatus {
            wifi_only: queue.settings.is_wifi_only,
            daily_bytes_max: queue.settings.daily_bytes_max,
            network: queue.settings.network,
            daily_bytes_used: queue.get_used_bytes(self.wall_clock_ms),
            pending_file_count: pending_files.count() as u64,
        }
    }

    /// Changes this device's settings for prefetching files. Files that a user opens are always fetched.
    pub fn set_prefetch_settings(&mut self, change: PrefetchSettings) -> Result<PrefetchStatus> {
        let previous = self.attachments.prefetch.settings;
        let settings = Settings {
            is_wifi_only: change.wifi_only.unwrap_or(previous.is_wifi_only),
            daily_bytes_max: change.daily_bytes_max.unwrap_or(previous.daily_bytes_max),
            network: change.network.unwrap_or(previous.network),
        };
        if settings != previous {
            self.store.put_row(SETTINGS, &(), &settings)?;
            self.attachments.prefetch.settings = settings;
            self.attachments.prefetch.is_changed = true;
            self.push_action(Action::Emit(Event::Prefetch));
        }
        Ok(self.get_prefetch_status())
    }

    pub(crate) fn get_prefetch_queue(&self) -> &PrefetchQueue {
        &self.attachments.prefetch
    }

    /// Returns whether the queue or the settings have changed since the last call.
    pub(crate) fn take_prefetch_change(&mut self) -> bool {
        std::mem::take(&mut self.attachments.prefetch.is_changed)
    }

    /// Charges the `remote_bytes` of an attempt to the daily limit, and queues `retry` in place of the file.
    pub(crate) fn finish_prefetch(
        &mut self,
        blob_id: BlobId,
        remote_bytes: u64,
        retry: Option<QueuedFile>,
    ) -> Result<()> {
        let queue = &mut self.attachments.prefetch;
        if remote_bytes > 0 {
            queue.charge_bytes(&mut self.store, self.wall_clock_ms, remote_bytes)?;
        }
        queue.set_file(&mut self.store, blob_id, retry)
    }

    /// Returns the group of a shown message that names `blob_id` and whose author is not blocked.
    pub(crate) fn find_prefetch_group(&self, blob_id: BlobId) -> Result<Option<GroupId>> {
        for reference in self.list_blob_references(blob_id)? {
            if let Some(group_id) = reference.entry.get_group_id()
                && let Some(item) = self.get_shown_entry(reference.entry)?
                && !self.store.is_blocked(&item.log.author)?
            {
                return Ok(Some(group_id));
            }
        }
        Ok(None)
    }

    /// Records that the user has read the group, on any device.
    pub(in crate::app) fn record_chat_read(&mut self, group_id: GroupId) -> Result<()> {
        let day = self.wall_clock_ms / MS_PER_DAY;
        if !self.config.is_relay
            && !self.store.is_disk_full()
            && self.attachments.prefetch.read_days.insert(group_id, day) != Some(day)
        {
            self.store.put_row(READ_DAYS, &group_id, &day)?;
        }
        Ok(())
    }

    /// Whether the files of the group's messages are prefetched.
    pub(super) fn is_chat_prefetched(&self, group_id: GroupId) -> bool {
        !self.config.is_relay
            && ((self.get_stored_group(group_id)).is_ok_and(|group| group.get_partner().is_some())
                || self
                    .attachments
                    .prefetch
                    .is_recently_read(group_id, self.wall_clock_ms))
    }

    /// Queues those of `blob_ids` that the policy selects. They are new references of another user's `item`.
    pub(super) fn queue_prefetches(
        &mut self,
        item: &ContentEntry,
        blob_ids: &[BlobId],
    ) -> Result<()> {
        if blob_ids.is_empty()
            || !(item.log.get_group_id()).is_some_and(|id| self.is_chat_prefetched(id))
        {
            return Ok(());
        }
        let Some(plaintext) = self.read_plaintext(item)? else {
            return Ok(());
        };
        let content = Content::parse(&plaintext.content);
        for attachment in content.iter_attachments().take(MAX_FILES_PER_ENTRY) {
            if let Some(blob_id) = attachment.get_blob_id().filter(|id| blob_ids.contains(id))
                && let Some(size @ ..=MAX_PREFETCHED_BYTES) = attachment.get_size()
                && let Some((kind @ ("audio" | "image"), _)) =
                    (attachment.get_media_type()).and_then(|name| name.split_once('/'))
                && !attachment.is_original()
            {
                let file = QueuedFile {
                    timestamp_ms: plaintext.timestamp_ms.min(self.wall_clock_ms),
                    size,
                    is_lan_only: kind == "image" && size > MAX_PREVIEW_BYTES,
                    failure_count: 0,
                };
                self.attachments
                    .prefetch
                    .push_file(&mut self.store, blob_id, file)?;
            }
        }
        Ok(())
    }
}
