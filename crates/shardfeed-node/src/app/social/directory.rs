//! Finding people by the name or description in their public profile.
//!
//! A device searches its own store and asks its relays. The index is in memory and is built by the
//! searches themselves, one slice each, so a relay that nobody asks pays nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::Role;
use shardfeed_core::{Instant, Topic, UserId};
use shardfeed_store::Store;

use crate::app::feed::{Profile, normalize_text, read_public_profile};
use crate::app::groups::GroupState;
use crate::app::identity::{KeyringPrefixes, KeyringQuery};
use crate::{App, Error, Result};

/// The longest search text.
const MAX_QUERY_BYTES: usize = 256;
/// The most people in a relay's answer.
const MAX_ANSWER_COUNT: usize = 30;
/// The most people in a result.
const MAX_RESULT_COUNT: usize = 100;
/// The part of a description that is sent.
const MAX_ABOUT_CHARACTERS: usize = 60;
/// The part of a description that is searched. The app accepts half as much.
const MAX_SEARCHED_CHARACTERS: usize = 1_000;
/// The most searches whose answers are kept, as many as the API runs at once.
const MAX_SEARCH_COUNT: usize = 512;
/// For this long, a search without a complete answer is sent to each relay that connects.
const OPEN_SEARCH_DURATION: Duration = Duration::from_secs(8);
/// How many users one search adds to the index.
const SLICE_USER_COUNT: usize = 1024;

/// A result of a search for people.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct Person {
    /// The user. A profile that only a relay reported is not verified until the user is fetched.
    #[serde(flatten)]
    pub profile: Profile,
    /// Whether this user follows them.
    pub is_followed: bool,
    /// Whether they are in one of this user's groups.
    pub shares_group: bool,
}

/// The result of a search for people.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct PeopleList {
    /// Up to 100 people: fellow group members first, then the most recently active.
    pub people: Vec<Person>,
    /// Whether a relay searched all of its profiles.
    pub includes_relay: bool,
}

/// A message between a device and its relay.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum DirectoryMessage {
    Query(String),
    Answer {
        query: String,
        profiles: Vec<Profile>,
        /// False while the relay's index lacks some users. The device then asks again.
        is_complete: bool,
    },
    /// Envelopes for the relay to add to inboxes.
    InboxMessages(Vec<super::inbox_message::InboxMessage>),
    /// The recipients and receipts of the envelopes that the relay holds now.
    Receipts(Vec<(UserId, shardfeed_core::Hash)>),
    /// The deletions that a device holds of some contacts.
    DeletionQuery(Vec<(UserId, Vec<shardfeed_store::DeletionCount>)>),
    /// A batch of deletion proofs for each of those contacts of which the relay has more, or one
    /// with an excerpt for each position of an entry query.
    Deletions(Vec<(UserId, Vec<u8>)>),
    KeyringQuery(KeyringQuery),
    KeyringPrefixes(KeyringPrefixes),
    EntryQuery(Vec<super::positions::EntryPosition>),
    /// The message's number on its link, and envelopes of pending invitations.
    Envelopes(u32, Vec<super::uploads::OfferedEnvelope>),
    /// That number, and for each of the envelopes whether the relay holds it now.
    HeldEnvelopes(u32, Vec<bool>),
    Community(crate::engine::community::CommunityMessage),
}

struct IndexedProfile {
    profile: Profile,
    normalized_text: String,
    /// The arrival position of the user's last change.
    position: u64,
}

#[derive(Default)]
pub(super) struct Directory {
    profiles: BTreeMap<UserId, IndexedProfile>,
    /// The changed users up to the arrival position `position` that are not indexed yet.
    backlog: VecDeque<(UserId, u64)>,
    position: u64,
    /// The relays' answers to the searches in progress, by search id.
    answers: BTreeMap<u64, Answer>,
}

#[derive(Clone)]
struct Answer {
    query: String,
    profiles: Vec<Profile>,
    is_complete: bool,
    started_at: Instant,
}

impl Directory {
    /// Indexes one slice, and returns whether that was the last.
    fn update_index(&mut self, store: &mut Store) -> Result<bool> {
        if self.backlog.is_empty() {
            for (topic, position) in store.read_changed_topics(self.position)? {
                self.position = position;
                if let Topic::User(user_id) = topic {
                    self.backlog.push_front((user_id, position));
                }
            }
        }
        for (user_id, position) in self
            .backlog
            .drain(..self.backlog.len().min(SLICE_USER_COUNT))
        {
            let profile = read_public_profile(store, user_id)?;
            if profile.name.is_some() {
                let normalized_text = format_searchable_text(&profile);
                self.profiles.insert(
                    user_id,
                    IndexedProfile {
                        profile: shorten_profile(profile),
                        normalized_text,
                        position,
                    },
                );
            } else {
                self.profiles.remove(&user_id);
            }
        }
        Ok(self.backlog.is_empty())
    }

    /// Lists the stored profiles that contain every word of `query`, most recently active first.
    fn search_index(&self, store: &mut Store, query: &str) -> Result<Vec<Profile>> {
        let mut matches = Vec::from_iter(self.profiles.values());
        matches.retain(|indexed| contains_words(&indexed.normalized_text, query));
        // A whole name outranks a part of a longer text.
        let name_line = format!("{query}\n");
        matches.sort_unstable_by_key(|indexed| {
            std::cmp::Reverse((
                indexed.normalized_text.starts_with(&name_line),
                indexed.position,
            ))
        });
        let mut profiles = Vec::new();
        for IndexedProfile { profile, .. } in matches.into_iter().take(MAX_ANSWER_COUNT) {
            // A block or an unfollow deletes the logs without a change.
            if read_public_profile(store, profile.user_id)?.name.is_some() {
                profiles.push(profile.clone());
            }
        }
        Ok(profiles)
    }
}

fn shorten_profile(profile: Profile) -> Profile {
    let about = profile
        .about
        .map(|about| String::from_iter(about.chars().take(MAX_ABOUT_CHARACTERS)));
    Profile::new(profile.user_id, profile.name.as_deref(), about.as_deref())
}

fn format_searchable_text(Profile { name, about, .. }: &Profile) -> String {
    let [name, about] = [name, about].map(|text| text.as_deref().unwrap_or_default());
    let about = String::from_iter(about.chars().take(MAX_SEARCHED_CHARACTERS));
    normalize_text(&format!("{name}\n{about}"))
}

fn contains_words(text: &str, query: &str) -> bool {
    query.split_whitespace().all(|word| text.contains(word))
}

fn parse_query(text: &str) -> Result<String> {
    let query = normalize_text(text).trim().to_owned();
    if query.len() > MAX_QUERY_BYTES {
        return Err(Error::LimitExceeded(format!(
            "q has {} bytes, above the limit of {MAX_QUERY_BYTES}",
            query.len()
        )));
    }
    Ok(query)
}

impl App {
    /// Lists the people whose name or description contains every word of `text`, among fellow group
    /// members, the profiles on this device and the relays' last answer. An empty text matches all.
    pub fn search_people(&mut self, text: &str) -> Result<PeopleList> {
        let query = parse_query(text)?;
        let mut answers = self.social.directory.answers.values();
        let answer = answers.rfind(|answer| answer.query == query).cloned();
        self.list_people(query, answer)
    }

    /// Like [`Self::search_people`], with the answers to the search with `search_id`, which ends.
    pub(crate) fn finish_people_search(
        &mut self,
        text: &str,
        search_id: Option<u64>,
    ) -> Result<PeopleList> {
        let query = parse_query(text)?;
        let answer =
            search_id.and_then(|search_id| self.social.directory.answers.remove(&search_id));
        self.list_people(query, answer)
    }

    /// Indexes one slice of the profiles on this device, and returns whether that was the last.
    pub(crate) fn update_directory_index(&mut self) -> Result<bool> {
        self.social.directory.update_index(&mut self.store)
    }

    fn list_people(&mut self, query: String, answer: Option<Answer>) -> Result<PeopleList> {
        let members = self.list_fellow_members()?;
        let mut profiles = Vec::new();
        for &user_id in &members {
            if profiles.len() < MAX_RESULT_COUNT - MAX_ANSWER_COUNT {
                let profile = self.get_profile(user_id)?;
                let is_match = profile.name.is_some()
                    && contains_words(&format_searchable_text(&profile), &query);
                profiles.extend(is_match.then(|| shorten_profile(profile)));
            }
        }
        let directory = &mut self.social.directory;
        let is_complete = directory.update_index(&mut self.store)?;
        profiles.extend(directory.search_index(&mut self.store, &query)?);
        profiles.extend(answer.iter().flat_map(|answer| answer.profiles.clone()));
        let includes_relay = answer.map_or(self.config.is_relay && is_complete, |answer| {
            answer.is_complete
        });

        let (mut people, mut listed) = (Vec::new(), BTreeSet::from([self.get_user_id()]));
        for profile in profiles {
            if listed.insert(profile.user_id) && !self.store.is_blocked(&profile.user_id)? {
                people.push(Person {
                    is_followed: self.is_followed(&profile.user_id),
                    shares_group: members.contains(&profile.user_id),
                    profile,
                });
            }
        }
        people.truncate(MAX_RESULT_COUNT);
        Ok(PeopleList {
            people,
            includes_relay,
        })
    }

    fn list_fellow_members(&mut self) -> Result<BTreeSet<UserId>> {
        let mut user_ids = BTreeSet::new();
        if self.config.is_relay {
            return Ok(user_ids);
        }
        for group in self.list_groups()? {
            if group.state != GroupState::Member {
                continue;
            }
            for group_id in self.list_shown_duplicate_chats(group.group_id) {
                let history = self.load_membership_history(group_id)?;
                let readers =
                    (history.roster.iter_members()).filter(|(_, role)| *role != Role::Mirror);
                user_ids.extend(readers.map(|(membership, _)| membership.user_id));
            }
        }
        Ok(user_ids)
    }

    /// Returns the id of a new search, and the query to send to the relays.
    pub(crate) fn start_directory_query(&mut self, text: &str) -> Result<(u64, DirectoryMessage)> {
        // A rollback resets `Directory`, so the counter is outside it.
        static NEXT_SEARCH_ID: AtomicU64 = AtomicU64::new(0);
        let (query, answers) = (parse_query(text)?, &mut self.social.directory.answers);
        let search_id = NEXT_SEARCH_ID.fetch_add(1, Ordering::Relaxed);
        let answer = Answer {
            query: query.clone(),
            profiles: Vec::new(),
            is_complete: false,
            started_at: self.now,
        };
        answers.insert(search_id, answer);
        if answers.len() > MAX_SEARCH_COUNT {
            answers.pop_first();
        }
        Ok((search_id, DirectoryMessage::Query(query)))
    }

    /// Lists the queries of the recent searches that lack a complete answer.
    pub(crate) fn list_open_directory_queries(&self) -> BTreeSet<String> {
        (self.social.directory.answers.values())
            .filter(|answer| !answer.is_complete)
            .filter(|answer| self.now < answer.started_at + OPEN_SEARCH_DURATION)
            .map(|answer| answer.query.clone())
            .collect()
    }

    /// Whether the search with `search_id` has a complete answer, or `None` if it was discarded.
    pub(crate) fn has_directory_answer(&self, search_id: u64) -> Option<bool> {
        Some(self.social.directory.answers.get(&search_id)?.is_complete)
    }

    /// Answers the query of a device.
    pub(crate) fn answer_directory_query(&mut self, query: &str) -> Result<DirectoryMessage> {
        let (normalized_query, directory) = (parse_query(query)?, &mut self.social.directory);
        let is_complete = directory.update_index(&mut self.store)?;
        // The device has normalized `query`. A second pass would compose its Korean letters, and
        // helps only if the device's release has other rules.
        let mut profiles = directory.search_index(&mut self.store, query)?;
        if profiles.is_empty() && normalized_query != query {
            profiles = directory.search_index(&mut self.store, &normalized_query)?;
        }
        Ok(DirectoryMessage::Answer {
            query: query.into(),
            profiles,
            is_complete,
        })
    }

    /// Keeps a relay's answer, and returns whether the relay should be asked again.
    pub(crate) fn accept_directory_answer(
        &mut self,
        query: &str,
        profiles: Vec<Profile>,
        is_complete: bool,
    ) -> bool {
        let profiles = profiles.into_iter().take(MAX_ANSWER_COUNT);
        let profiles = Vec::from_iter(profiles.map(shorten_profile));
        let answers = self.social.directory.answers.values_mut();
        let mut is_awaited = false;
        for answer in answers.filter(|answer| answer.query == query) {
            answer
                .profiles
                .retain(|profile| !profiles.contains(profile));
            answer.profiles.splice(..0, profiles.clone());
            answer.profiles.truncate(MAX_RESULT_COUNT);
            answer.is_complete |= is_complete;
            is_awaited = true;
        }
        is_awaited && !is_complete
    }
}
