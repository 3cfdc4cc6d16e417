//! Chat settings, the feed of alerts and Web Push.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use shardfeed_core::GroupId;
use tokio::sync::broadcast::{Receiver, error::RecvError};

use crate::app::alerts::{AlertList, AlertSettings, PushStatus, PushSubscription};
use crate::app::groups::{ChatSettings, ChatSettingsUpdate};
use crate::{Error, Event, Node, Result};

async fn wait_for_alert_event(events: &mut Receiver<Event>) -> Result<()> {
    loop {
        match events.recv().await {
            Ok(Event::Alerts) | Err(RecvError::Lagged(_)) => return Ok(()),
            Ok(_) => {}
            Err(RecvError::Closed) => return Err(Error::Stopped),
        }
    }
}

impl Node {
    /// Mutes, pins or archives a chat on all of this user's devices, and returns its settings.
    pub async fn update_chat_settings(
        &self,
        group_id: GroupId,
        update: ChatSettingsUpdate,
    ) -> Result<ChatSettings> {
        self.call(move |app| app.update_chat_settings(group_id, update))
            .await
    }

    /// Lists the changes of the alerts after the cursor `after`, or all alerts that apply. If there is
    /// no change, it waits for one for at most `timeout`.
    pub async fn list_alerts(&self, after: Option<String>, timeout: Duration) -> Result<AlertList> {
        let prepare_alerts = || {
            self.call_engine(|engine| {
                engine.report_catch_up();
                engine.call(|app| app.prepare_alerts())
            })
        };
        while !prepare_alerts().await? {}
        let mut events = self.subscribe_events();
        let mut deadline = pin!(crate::handle::sleep(timeout));
        loop {
            let after = after.clone();
            let list = self.call(|app| app.list_alerts(after)).await?;
            if list.is_snapshot || !list.alerts.is_empty() || !list.withdrawn_ids.is_empty() {
                return Ok(list);
            }
            let change = pin!(wait_for_alert_event(&mut events));
            match select(&mut deadline, change).await {
                Either::Left(_) => return Ok(list),
                Either::Right((result, _)) => result?,
            }
        }
    }

    /// Returns how this device presents alerts.
    pub async fn get_alert_settings(&self) -> Result<AlertSettings> {
        self.call(|app| app.get_alert_settings()).await
    }

    /// Sets how this device presents alerts.
    pub async fn set_alert_settings(&self, settings: AlertSettings) -> Result<()> {
        self.call(move |app| app.set_alert_settings(settings)).await
    }

    /// Asks the mirrors of this user's unmuted chats to wake this device at `subscription`. `None` cancels that.
    pub async fn set_push_subscription(
        &self,
        subscription: Option<PushSubscription>,
    ) -> Result<()> {
        self.call(|app| app.set_push_subscription(subscription))
            .await
    }

    /// Returns whether push is on, and for how many chats it works.
    pub async fn get_push_status(&self) -> Result<PushStatus> {
        self.call(|app| app.get_push_status()).await
    }
}
