//! Chat settings, the feed of alerts and Web Push.

use std::time::Duration;

use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_node::app::alerts::{
    Alert, AlertKind, AlertList, AlertPreview, AlertSettings, PushStatus, PushSubscription,
};
use shardfeed_node::app::feed::Entry;
use shardfeed_node::app::groups::{ChatSettings, ChatSettingsUpdate};

use shardfeed_node::app::community::OfficialPost;

use crate::{error::Result, node::Node};

#[uniffi::remote(Record)]
struct ChatSettings {
    is_muted: bool,
    is_pinned: bool,
    is_archived: bool,
}

#[uniffi::remote(Record)]
struct ChatSettingsUpdate {
    #[uniffi(default = None)]
    is_muted: Option<bool>,
    #[uniffi(default = None)]
    is_pinned: Option<bool>,
    #[uniffi(default = None)]
    is_archived: Option<bool>,
}

#[uniffi::remote(Enum)]
enum AlertKind {
    Message,
    Mention,
    Invitation,
    UrgentNotice,
}

#[uniffi::remote(Record)]
struct AlertPreview {
    group_name: Option<String>,
    user_id: Option<UserId>,
    user_name: Option<String>,
    is_imitation: bool,
    entry: Option<Entry>,
    edited_text: Option<String>,
    notice: Option<OfficialPost>,
}

#[uniffi::remote(Record)]
struct Alert {
    alert_id: Hash,
    kind: AlertKind,
    group_id: Option<GroupId>,
    unread_count: u64,
    is_new: bool,
    is_silent: bool,
    preview: Option<AlertPreview>,
}

#[uniffi::remote(Record)]
struct AlertList {
    alerts: Vec<Alert>,
    withdrawn_ids: Vec<Hash>,
    is_snapshot: bool,
    cursor: String,
}

#[uniffi::remote(Record)]
struct AlertSettings {
    hides_previews: bool,
    is_silent: bool,
}

#[uniffi::remote(Record)]
struct PushSubscription {
    endpoint: String,
    private_key: String,
    public_key: String,
}

#[uniffi::remote(Record)]
struct PushStatus {
    endpoint: Option<String>,
    chat_count: u64,
    covered_chat_count: u64,
}

#[uniffi::export(async_runtime = "tokio")]
impl Node {
    /// Mutes, pins or archives a chat on all of this user's devices, and returns its settings.
    async fn update_chat_settings(
        &self,
        group_id: GroupId,
        update: ChatSettingsUpdate,
    ) -> Result<ChatSettings> {
        Ok(self.0.update_chat_settings(group_id, update).await?)
    }

    /// Lists the changes of the alerts after the cursor `after`, or all alerts that apply. If there is
    /// no change, it waits for one for at most `wait_ms`.
    async fn list_alerts(&self, after: Option<String>, wait_ms: u32) -> Result<AlertList> {
        let timeout = Duration::from_millis(wait_ms.into());
        Ok(self.0.list_alerts(after, timeout).await?)
    }

    /// Returns how this device presents alerts.
    async fn get_alert_settings(&self) -> Result<AlertSettings> {
        Ok(self.0.get_alert_settings().await?)
    }

    /// Hides previews or silences alerts on this device.
    async fn set_alert_settings(&self, settings: AlertSettings) -> Result<()> {
        Ok(self.0.set_alert_settings(settings).await?)
    }

    /// Asks the mirrors of this user's unmuted chats to wake this device by Web Push. Null cancels that.
    async fn set_push_subscription(&self, subscription: Option<PushSubscription>) -> Result<()> {
        Ok(self.0.set_push_subscription(subscription).await?)
    }

    /// Returns whether push is on, and for how many chats it works.
    async fn get_push_status(&self) -> Result<PushStatus> {
        Ok(self.0.get_push_status().await?)
    }
}
