//! The fields that only a group message has.

use serde_json::{Value, json};

use super::Content;

/// The most options of a poll.
const MAX_POLL_OPTION_COUNT: usize = 20;

/// The field `poll`.
pub(crate) struct PollDefinition<'a> {
    pub(crate) options: Vec<&'a str>,
    pub(crate) is_multiple_choice: bool,
}

impl PollDefinition<'_> {
    /// Whether a member may vote for the options whose bits are set in `selection`.
    pub(crate) fn is_valid_selection(&self, selection: u32) -> bool {
        selection >> self.options.len() == 0
            && (self.is_multiple_choice || selection.count_ones() <= 1)
    }
}

impl Content {
    /// Whether the author claims to mention all members. Only an admin's claim has an effect.
    pub(crate) fn mentions_everyone(&self) -> bool {
        self.0["mentions_everyone"] == true
    }

    /// Returns `None` unless `poll.options` has from 2 to [`MAX_POLL_OPTION_COUNT`] strings.
    pub(crate) fn get_poll(&self) -> Option<PollDefinition<'_>> {
        let options = (self.0["poll"]["options"].as_array())
            .filter(|options| (2..=MAX_POLL_OPTION_COUNT).contains(&options.len()))?;
        Some(PollDefinition {
            options: options.iter().map(Value::as_str).collect::<Option<_>>()?,
            is_multiple_choice: self.0["poll"]["is_multiple_choice"] == true,
        })
    }

    pub(crate) fn is_sign_up_list(&self) -> bool {
        self.0["is_sign_up_list"] == true && self.get_poll().is_none()
    }

    pub(crate) fn set_text(&mut self, text: String) {
        self.0[super::TEXT] = text.into();
    }

    /// Returns the content that forwards this one. It names no member or message of the source chat.
    pub(crate) fn to_forwarded(&self) -> Value {
        let text = self.get_text().unwrap_or_default();
        let mut content = json!({"text": text, "is_forwarded": true});
        for name in ["attachments", "poll", "is_sign_up_list"] {
            if let Some(value) = self.0.get(name) {
                content[name] = value.clone();
            }
        }
        content
    }
}
