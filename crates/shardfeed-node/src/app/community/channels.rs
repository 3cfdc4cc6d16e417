//! Official channels and urgent notices: the calls of users.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardfeed_core::community::{
    CHANNEL_PURPOSE, ChannelContent, CommunityState, MAX_NOTICE_CHARACTERS, URGENT_PURPOSE,
};
use shardfeed_core::{Hash, UserId};
use utoipa::{IntoParams, ToSchema};

use super::channel_logs::{
    ChannelReader, ChannelScope, OfficialPost, get_order_key, mark_post_read,
};
use super::office::get_village;
use crate::app::Action;
use crate::app::feed::{MAX_PAGE_LIMIT, PageRequest, PublishedEntry};
use crate::{App, Error, Event, Reason, Result};

const MAX_POST_CHARACTERS: usize = 10_000;
const DEFAULT_VALIDITY_MINUTES: u32 = 12 * 60;
const MAX_VALIDITY_MINUTES: u32 = 30 * 24 * 60;

/// The parameters of [`App::publish_official_post`].
#[derive(Debug, Clone, Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewOfficialPost {
    /// The text: at most 10,000 characters, or 500 if it is urgent. It is public.
    pub text: String,
    /// The village. Without it, the whole community.
    pub village_id: Option<u32>,
    /// Whether it is a warning, which passes every backlog and covers the members' screens.
    #[serde(default)]
    pub is_urgent: bool,
    /// How long a warning is current: 12 hours by default, and at most 30 days.
    pub valid_minutes: Option<u32>,
}

/// Conditions on official posts. A post must satisfy all that are set.
#[derive(Debug, Clone, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct OfficialPostQuery {
    /// Only the channel of this village.
    pub village_id: Option<u32>,
    /// Only the channel of the whole community.
    #[serde(default)]
    pub is_community_wide: bool,
    /// Only warnings and all-clears.
    #[serde(default)]
    pub is_urgent: bool,
    /// Only those that were not marked as read on this device.
    #[serde(default)]
    pub is_unread: bool,
}

/// A page of official posts.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct OfficialPostList {
    /// The posts, newest first.
    pub posts: Vec<OfficialPost>,
    /// The `after` value of the next page, or null on the last.
    pub next: Option<String>,
}

/// An official channel that this user reads.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct OfficialChannel {
    /// The village, or null for the whole community.
    pub village_id: Option<u32>,
    /// The name of the village or the community.
    pub name: String,
    /// Whether this user may post in it.
    pub can_post: bool,
    /// The number of posts that were not marked as read on this device.
    pub unread_count: u64,
    /// The newest post.
    pub last_post: Option<OfficialPost>,
}

/// Returns the term in which `user_id` may post in the channel of `village_id`.
fn find_term(state: &CommunityState, user_id: UserId, village_id: Option<u32>) -> Option<u64> {
    let officer = state.officers.get(&user_id);
    let officer = officer.filter(|officer| officer.serves_village(village_id));
    (officer.map(|officer| officer.term)).or((user_id == state.community_id).then_some(0))
}

fn parse_text(text: &str, max_characters: usize) -> Result<String> {
    match text.trim().chars().count() {
        0 => Err(Error::InvalidArgument("text is empty".into())),
        count if count > max_characters => Err(Reason::ContentTooLarge.to_error(format!(
            "text has {count} characters, above the limit of {max_characters}"
        ))),
        _ => Ok(text.trim().to_owned()),
    }
}

impl App {
    /// Returns this user's community, and the villages whose channels the user reads.
    pub(crate) fn find_channel_scope(
        &mut self,
    ) -> Result<Option<(Arc<CommunityState>, ChannelScope)>> {
        let card_village = (self.read_enrolment()?).map(|own| own.get_terms().village_id);
        Ok(self.find_own_community()?.map(|state| {
            let scope = ChannelScope::new(&state, self.get_user_id(), card_village);
            (state, scope)
        }))
    }

    fn read_official_posts(&mut self, purposes: &[&str]) -> Result<Vec<OfficialPost>> {
        let Some((state, scope)) = &self.find_channel_scope()? else {
            return Ok(Vec::new());
        };
        let (store, wall_clock_ms) = (&self.store, self.wall_clock_ms);
        let reader = ChannelReader {
            store,
            state,
            scope,
            wall_clock_ms,
        };
        reader.list_posts(purposes)
    }

    /// Lists the channel of the whole community, then those of the villages that this user reads.
    pub fn list_official_channels(&mut self) -> Result<Vec<OfficialChannel>> {
        let Some((state, scope)) = self.find_channel_scope()? else {
            return Ok(Vec::new());
        };
        let posts = self.read_official_posts(&[CHANNEL_PURPOSE, URGENT_PURPOSE])?;
        let villages = (state.villages.iter()).map(|(id, village)| (Some(*id), &village.name));
        let names = state.name.iter().map(|name| (None, name)).chain(villages);
        let names = names.filter(|(village_id, _)| scope.covers_village(*village_id));
        let mut channels = Vec::from_iter(names.map(|(village_id, name)| {
            let mut posts = posts.iter().filter(|post| post.village_id == village_id);
            OfficialChannel {
                village_id,
                name: name.clone(),
                can_post: find_term(&state, self.get_user_id(), village_id).is_some(),
                unread_count: posts.clone().filter(|post| !post.is_read).count() as u64,
                last_post: posts.next().cloned(),
            }
        }));
        channels.sort_by_key(|channel| channel.village_id.map(|_| channel.name.clone()));
        Ok(channels)
    }

    /// Lists the posts and urgent notices of the channels that this user reads.
    pub fn list_official_posts(
        &mut self,
        query: &OfficialPostQuery,
        page: &PageRequest,
    ) -> Result<OfficialPostList> {
        let purposes = &[CHANNEL_PURPOSE, URGENT_PURPOSE][usize::from(query.is_urgent)..];
        let mut posts = self.read_official_posts(purposes)?;
        posts.retain(|post| {
            query
                .village_id
                .is_none_or(|id| post.village_id == Some(id))
                && !(query.is_community_wide && post.village_id.is_some())
                && !(query.is_unread && post.is_read)
        });
        let next = page.retain_page(&mut posts, get_order_key)?;
        Ok(OfficialPostList { posts, next })
    }

    /// Publishes a post or a warning as an officer or as the office. It works offline.
    pub fn publish_official_post(&mut self, post: &NewOfficialPost) -> Result<PublishedEntry> {
        let mut content = self.create_channel_content(post.village_id)?;
        if !post.is_urgent {
            if post.valid_minutes.is_some() {
                return Err(Error::InvalidArgument(
                    "valid_minutes needs is_urgent".into(),
                ));
            }
            content.text = parse_text(&post.text, MAX_POST_CHARACTERS)?;
            return self.publish_channel_content(CHANNEL_PURPOSE, &content);
        }
        let minutes = post.valid_minutes.unwrap_or(DEFAULT_VALIDITY_MINUTES);
        if !(1..=MAX_VALIDITY_MINUTES).contains(&minutes) {
            return Err(Error::InvalidArgument(format!(
                "valid_minutes must be from 1 to {MAX_VALIDITY_MINUTES}, got {minutes}"
            )));
        }
        content.text = parse_text(&post.text, MAX_NOTICE_CHARACTERS)?;
        content.expires_at = Some(self.wall_clock_ms + u64::from(minutes) * 60_000);
        self.publish_channel_content(URGENT_PURPOSE, &content)
    }

    /// Publishes the all-clear of the warning `warning_id`. Any officer of its channel may do that.
    pub fn end_warning(&mut self, warning_id: Hash, text: &str) -> Result<PublishedEntry> {
        let warning = (self.read_official_posts(&[URGENT_PURPOSE])?.into_iter())
            .find(|post| post.entry_id == warning_id && post.expires_at.is_some())
            .ok_or_else(|| Error::NotFound(format!("entry {warning_id} is no warning")))?;
        let content = ChannelContent {
            text: parse_text(text, MAX_NOTICE_CHARACTERS)?,
            warning_id: Some(warning_id),
            ..self.create_channel_content(warning.village_id)?
        };
        self.publish_channel_content(URGENT_PURPOSE, &content)
    }

    /// Marks up to 1,000 official posts as read on this device. Unknown ids are ignored.
    pub fn mark_official_posts_read(&mut self, entry_ids: &[Hash]) -> Result<()> {
        if entry_ids.len() > MAX_PAGE_LIMIT {
            return Err(Error::LimitExceeded(format!(
                "entry_ids has {} elements, above the limit of {MAX_PAGE_LIMIT}",
                entry_ids.len()
            )));
        }
        for post in self.read_official_posts(&[CHANNEL_PURPOSE, URGENT_PURPOSE])? {
            if !post.is_read && entry_ids.contains(&post.entry_id) {
                mark_post_read(&mut self.store, post.entry_id)?;
            }
        }
        self.report_channel_change()
    }

    /// Returns the urgent notice that the alert shows: the newest unread one, unless an unread warning is
    /// still current.
    pub(in crate::app) fn find_alerting_notice(&mut self) -> Result<Option<OfficialPost>> {
        let notices = self.read_official_posts(&[URGENT_PURPOSE])?.into_iter();
        let unread = notices.filter(|notice| !notice.is_read);
        Ok(unread.min_by_key(|notice| notice.kind != super::OfficialPostKind::Warning))
    }

    pub(super) fn report_channel_change(&mut self) -> Result<()> {
        self.push_action(Action::Emit(Event::Community));
        self.update_notice_alert()
    }

    fn create_channel_content(&mut self, village_id: Option<u32>) -> Result<ChannelContent> {
        let state = (self.find_own_community()?)
            .ok_or_else(|| Reason::NotEnrolled.to_error("this user has no community"))?;
        let term = find_term(&state, self.get_user_id(), village_id)
            .ok_or_else(|| Reason::NotOfficer.to_error("this user is no officer of the channel"))?;
        (village_id.map(|id| get_village(&state, id))).transpose()?;
        Ok(ChannelContent {
            community_id: state.community_id,
            term,
            village_id,
            text: String::new(),
            expires_at: None,
            warning_id: None,
        })
    }

    fn publish_channel_content(
        &mut self,
        purpose: &str,
        content: &ChannelContent,
    ) -> Result<PublishedEntry> {
        let published = self.publish_json(purpose.into(), &[content])?[0];
        mark_post_read(&mut self.store, published.entry_id)?;
        Ok(published)
    }
}
