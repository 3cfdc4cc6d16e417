//! The stream of events.
//!
//! Foreign code can discard the result of a completed call when it is cancelled, and Rust cannot
//! detect that. The caller therefore names the event that it expects with a cursor.

use shardfeed_node::{Error, Event};
use tokio::sync::{
    Mutex,
    broadcast::{Receiver, error::RecvError},
};

use crate::{
    error::{Result, ShardfeedError},
    node::Node,
};

/// The events after a call to `subscribe_events`.
#[derive(uniffi::Object)]
struct EventStream(Mutex<StreamState>);

struct StreamState {
    receiver: Receiver<Event>,
    /// Kept until the caller passes its `next_cursor`.
    last_result: Option<ReceivedEvent>,
}

/// The result of `receive_event`.
#[derive(Clone, uniffi::Record)]
struct ReceivedEvent {
    /// Null if events were lost because the stream was read too slowly. Query all state again.
    event: Option<Event>,
    /// The `cursor` of the next call.
    next_cursor: u64,
}

#[uniffi::export]
impl Node {
    /// Returns a stream of future events.
    fn subscribe_events(&self) -> EventStream {
        EventStream(Mutex::new(StreamState {
            receiver: self.0.subscribe_events(),
            last_result: None,
        }))
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl EventStream {
    /// Waits for the event at `cursor`, which is 0 at first and then the last result's `next_cursor`.
    /// After a cancellation, a call with the same `cursor` returns the same event.
    async fn receive_event(&self, cursor: u64) -> Result<ReceivedEvent> {
        let mut state = self.0.lock().await;
        let next_cursor = match &state.last_result {
            Some(result) if cursor == result.next_cursor - 1 => return Ok(result.clone()),
            Some(result) => result.next_cursor,
            None => 0,
        };
        if cursor != next_cursor {
            return Err(ShardfeedError::from_invalid_argument(format!(
                "cursor is {cursor}, but the stream's next_cursor is {next_cursor}"
            )));
        }
        let event = match state.receiver.recv().await {
            Ok(event) => Some(event),
            Err(RecvError::Lagged(_)) => None,
            Err(RecvError::Closed) => return Err(Error::Stopped.into()),
        };
        let result = ReceivedEvent {
            event,
            next_cursor: cursor + 1,
        };
        Ok(state.last_result.insert(result).clone())
    }
}
