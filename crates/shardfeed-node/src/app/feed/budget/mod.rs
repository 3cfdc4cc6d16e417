//! Keeps the store within `store_bytes_max`: evicts fetched files, then whole public topics.

pub(crate) mod followed_users;
mod plan;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shardfeed_core::{Topic, UserId};
use shardfeed_store::{BlobArea, EvictedTopic, UserList};

use self::followed_users::FOLLOW_SAVE_DELAY;
use self::plan::{Priority, Usage, select_evictions, select_restorations};
use crate::app::{Action, Timer};
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// The ids of the evicted users whose recorded size includes files.
    const EVICTED_FILE_USERS: Table<UserId, bool> = ("volatile/files/evicted users", Derived, User);
}

/// A commit runs one more slice for each this many arrivals in it, so that imports cannot outrun eviction.
const POSITIONS_PER_SLICE: u64 = 64;

/// A relay keeps files in this fraction of its budget even at the cost of entries, because a mirror
/// must go on delivering new attachments.
const RESERVED_FILES_DIVISOR: u64 = 8;

/// The progress of eviction. Losing it costs only a new plan.
#[derive(Default)]
pub(super) struct Budget {
    phase: Phase,
    /// The most free space at which evicted topics are not checked again, or `None` after a
    /// change of the limits or priorities.
    checked_free_bytes: Option<u64>,
    /// The size of the files of evicted topics that wait for their deletion.
    released_file_bytes: u64,
}

#[derive(Default)]
enum Phase {
    #[default]
    WithinBudget,
    /// The budget was exceeded, and the usage has not fallen to the target yet.
    Evicting(VecDeque<Usage<Topic>>),
    /// Nothing could be evicted at this usage.
    Exhausted(u64),
}

impl Budget {
    /// Discards the decisions that were based on the previous limits and priorities.
    pub(super) fn invalidate_plan(&mut self) {
        (self.phase, self.checked_free_bytes) = (Phase::WithinBudget, None);
    }

    pub(super) fn is_evicting(&self) -> bool {
        matches!(self.phase, Phase::Evicting(_))
    }

    /// Runs slices of eviction in proportion to the uncommitted writes.
    pub(super) fn enforce_limit(&mut self, app: &mut App) -> Result<()> {
        if !app.has_pending_releases() {
            self.released_file_bytes = 0;
        }
        for _ in 0..=app.store.count_uncommitted_arrivals() / POSITIONS_PER_SLICE {
            if !self.run_slice(app)? {
                break;
            }
        }
        let is_exhausted = matches!(self.phase, Phase::Exhausted(_));
        if app.store.set_eviction_exhausted(is_exhausted)? {
            app.load_follows()?;
            app.update_mirror_capacities()?;
            app.push_action(Action::RetryRefused);
        }
        Ok(())
    }

    /// Returns `false` if there is nothing more to do.
    fn run_slice(&mut self, app: &mut App) -> Result<bool> {
        let budget_bytes = app.store.get_policy().store_bytes_max;
        let target_bytes = app.get_budget_target();
        let (database_bytes, blobs) = (app.store.get_used_bytes()?, app.store.get_blobs());
        blobs.set_budget(budget_bytes.saturating_sub(database_bytes))?;
        blobs.evict_cache(blobs.get_cache_quota())?;
        let temporary_bytes = blobs.get_area_bytes(BlobArea::Cache)
            + blobs.get_area_bytes(BlobArea::Upload)
            + blobs.get_area_bytes(BlobArea::Partial)
            + self.released_file_bytes;
        let used_bytes = (database_bytes + blobs.get_used_bytes()).saturating_sub(temporary_bytes);
        let free_bytes = target_bytes.saturating_sub(used_bytes);
        app.evict_partial_files(budget_bytes.saturating_sub(used_bytes))?;
        match &mut self.phase {
            Phase::Evicting(planned) => {
                // Indexes free their pages late, so a plan that ignored them would evict too much.
                if app.store.free_deleted_data()? {
                    return Ok(true);
                }
                if used_bytes <= target_bytes {
                    planned.clear();
                } else if planned.is_empty() {
                    let excess_bytes = used_bytes - target_bytes;
                    if app.evict_unadmitted_files(excess_bytes)? {
                        return Ok(true);
                    }
                    *planned = plan_evictions(app, excess_bytes)?.into();
                    if planned.is_empty() && used_bytes > budget_bytes {
                        // The files of the evicted topics must be deleted first.
                        if self.released_file_bytes > 0 {
                            return Ok(false);
                        }
                        if app.evict_kept_files(excess_bytes)? {
                            return Ok(true);
                        }
                    }
                }
                let file_bytes = compute_preceding_file_bytes(app, planned)?
                    .min(used_bytes.saturating_sub(target_bytes));
                if file_bytes > 0 {
                    planned.clear();
                    // The files of the evicted topics must be deleted first.
                    return Ok(self.released_file_bytes == 0 && app.evict_kept_files(file_bytes)?);
                }
                if let Some(Usage {
                    owner: topic,
                    byte_count,
                    ..
                }) = planned.pop_front()
                {
                    tracing::info!(
                        ?topic,
                        byte_count,
                        "evicted a topic to stay within store_bytes_max"
                    );
                    let file_bytes = app.measure_kept_files(Some(topic))?.values().sum::<u64>();
                    self.released_file_bytes += file_bytes;
                    if let Topic::User(user_id) = topic {
                        app.report_unfollow(user_id)?;
                        if file_bytes > 0 {
                            app.store.put_row(EVICTED_FILE_USERS, &user_id, &true)?;
                        }
                    }
                    app.store.evict_topic(EvictedTopic { topic, byte_count })?;
                    app.release_removed_entries()?;
                    app.push_action(Action::AnnounceRefusal(topic));
                    update_subscription(app, topic);
                    return Ok(true);
                }
                self.checked_free_bytes = Some(free_bytes);
                self.phase = match used_bytes > budget_bytes {
                    true => Phase::Exhausted(used_bytes),
                    false => Phase::WithinBudget,
                };
            }
            _ if used_bytes <= budget_bytes => {
                self.phase = Phase::WithinBudget;
                self.restore_topics(app, free_bytes, budget_bytes / 100)?;
            }
            Phase::Exhausted(planned_bytes)
                if used_bytes <= *planned_bytes + budget_bytes / 100 => {}
            _ => {
                app.evict_replicas()?;
                self.phase = Phase::Evicting(VecDeque::new());
                return self.run_slice(app);
            }
        }
        Ok(false)
    }

    /// Accepts the evicted topics that fit, once `step_bytes` more are free than at the last check.
    fn restore_topics(&mut self, app: &mut App, free_bytes: u64, step_bytes: u64) -> Result<()> {
        let checked_bytes = self.checked_free_bytes.replace(free_bytes);
        if app.store.get_eviction_horizon().is_none() {
            return Ok(());
        }
        let displaceable_users = match checked_bytes {
            Some(checked_bytes) if free_bytes <= checked_bytes + step_bytes => {
                self.checked_free_bytes = Some(free_bytes.min(checked_bytes));
                return Ok(());
            }
            Some(_) => Vec::new(),
            None => list_users(app, &app.measure_kept_files(None)?)?,
        };
        let get_priority = read_priorities(app)?;
        let evicted = Vec::from_iter(app.store.list_evicted_topics()?.into_iter().filter_map(
            move |EvictedTopic { topic, byte_count }| match topic {
                Topic::User(user_id) | Topic::Inbox(user_id) => Some(Usage {
                    owner: topic,
                    priority: get_priority(&user_id),
                    byte_count,
                }),
                _ => None,
            },
        ));
        let topics = select_restorations(evicted, &displaceable_users, free_bytes);
        app.store.restore_topics(&topics)?;
        if !topics.is_empty() {
            for topic in topics {
                if let Topic::User(user_id) = topic {
                    app.store.delete_row(EVICTED_FILE_USERS, &user_id)?;
                }
                update_subscription(app, topic);
            }
            app.push_action(Action::RetryRefused);
        }
        Ok(())
    }
}

impl App {
    /// Called when a device of this relay declares that it follows `user_id`.
    pub(crate) fn record_follower(&mut self, user_id: UserId) {
        if self.followed_users.insert(&user_id, self.wall_clock_ms)
            && !self.has_timer(Timer::FollowedUsers)
        {
            self.set_timer(Timer::FollowedUsers, FOLLOW_SAVE_DELAY);
        }
    }

    /// Lists up to `count` evicted users after `last_user_id`, each with the size to which its logs
    /// must shrink to be stored again. It is empty while the budget has no room.
    pub(crate) fn list_restorable_sizes(
        &self,
        last_user_id: Option<UserId>,
        count: usize,
    ) -> Result<Vec<(UserId, u64)>> {
        let free_bytes = self.feed.budget.checked_free_bytes.unwrap_or(0);
        if free_bytes <= self.store.get_policy().store_bytes_max / 100 {
            return Ok(Vec::new());
        }
        // The margin covers indexes, so that the topic is not evicted again at once.
        let users = self
            .store
            .list_evicted_users(last_user_id, count)?
            .into_iter();
        Ok(users
            .map(|(user_id, byte_count)| (user_id, byte_count.min(free_bytes) / 4 * 3))
            .collect())
    }

    /// Whether this node kept files of `user_id` when it evicted that user's logs.
    pub(crate) fn has_evicted_files(&self, user_id: UserId) -> Result<bool> {
        Ok(self.store.get_row(EVICTED_FILE_USERS, &user_id)? == Some(true))
    }

    /// Records that the evicted logs of `user_id` take only `byte_count`, and stores them if they fit.
    pub(crate) fn reduce_evicted_size(&mut self, user_id: UserId, byte_count: u64) -> Result<()> {
        let topic = Topic::User(user_id);
        let budget = &mut self.feed.budget;
        budget.checked_free_bytes = budget.checked_free_bytes.and(Some(0));
        Ok(self
            .store
            .update_evicted_topic(EvictedTopic { topic, byte_count })?)
    }
}

fn update_subscription(app: &mut App, topic: Topic) {
    if let Topic::User(user_id) = topic {
        app.update_user_subscription(user_id);
    }
}

/// Returns the size of the files that a relay evicts instead of the `planned` topics. It is 0 unless the
/// first of those is of an admitted user or, without an admission list, of a followed one.
fn compute_preceding_file_bytes(app: &App, planned: &VecDeque<Usage<Topic>>) -> Result<u64> {
    let Some(Usage { priority, .. }) = planned.front().filter(|_| app.config.is_relay) else {
        return Ok(0);
    };
    if !priority.is_admitted && (!priority.is_followed || app.store.has_admissions()?) {
        return Ok(0);
    }
    let kept_bytes = app.store.get_blobs().get_area_bytes(BlobArea::Replica);
    let reserved_bytes = app.store.get_policy().store_bytes_max / RESERVED_FILES_DIVISOR;
    let planned_bytes = planned.iter().map(|topic| topic.byte_count).sum();
    Ok(kept_bytes.saturating_sub(reserved_bytes).min(planned_bytes))
}

fn plan_evictions(app: &App, excess_bytes: u64) -> Result<Vec<Usage<Topic>>> {
    let file_bytes = app.measure_kept_files(None)?;
    let evicted = app.store.list_evicted_topics()?;
    let evicted = BTreeSet::from_iter(evicted.iter().map(|evicted| evicted.topic));
    select_evictions(&list_users(app, &file_bytes)?, excess_bytes, |user_id| {
        let topics = app.store.measure_public_topics(user_id)?.into_iter();
        Ok(topics
            .filter(|(topic, _)| !evicted.contains(topic))
            .map(|(topic, byte_count)| (topic, byte_count + file_bytes.get(&topic).unwrap_or(&0)))
            .collect())
    })
}

/// Lists the other users who have data here. `file_bytes` has the size of each topic's files.
fn list_users(app: &App, file_bytes: &BTreeMap<Topic, u64>) -> Result<Vec<Usage<UserId>>> {
    let get_priority = read_priorities(app)?;
    let authors = app.store.list_author_sizes()?.into_iter();
    Ok(authors
        .filter(|(user_id, _)| *user_id != app.get_user_id())
        .map(|(user_id, stored_bytes)| Usage {
            owner: user_id,
            priority: get_priority(&user_id),
            byte_count: stored_bytes + file_bytes.get(&Topic::User(user_id)).unwrap_or(&0),
        })
        .collect())
}

fn read_priorities(app: &App) -> Result<impl Fn(&UserId) -> Priority> {
    let admitted_ids = app.store.list_users(UserList::Admitted)?;
    Ok(move |user_id: &UserId| Priority {
        is_admitted: admitted_ids.binary_search(user_id).is_ok(),
        is_followed: app.is_followed(user_id)
            || app.feed.follows.has_purpose_interest(user_id)
            || app.followed_users.contains(user_id),
    })
}
