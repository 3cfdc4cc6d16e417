//! The pending file transfers, indexed so that no step of one visits the others.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::blob::BlobSeal;
use shardfeed_core::{BlobId, Instant, Topic};

/// The delay of a first attempt, in which the entry reaches its keeper. It doubles with each failure.
pub(super) const RETRY_DELAY_MIN: Duration = Duration::from_millis(250);
/// The longest delay is this, or [`RETRY_DELAY_PER_TASK`] for each task of the queue or for each
/// queue, which bounds idle traffic.
const RETRY_DELAY_MAX: Duration = Duration::from_secs(20);
const RETRY_DELAY_PER_TASK: Duration = Duration::from_secs(5);
/// A task goes behind the older ones each time that it has failed this often.
const ATTEMPTS_PER_TURN: u32 = 3;

pub(super) type TaskKey = Vec<u8>;
/// The `topic` and `is_fetch` of tasks that tend to fail together.
type QueueKey = (Topic, bool);
/// The order of the due tasks of one queue: by failed turns, and then newest first.
type Rank = (u32, Reverse<u64>, TaskKey);

/// A reference that may need a transfer.
pub(super) struct Task {
    pub(super) blob_id: BlobId,
    pub(super) topic: Topic,
    /// The arrival position of the entry. Newer entries go first.
    pub(super) position: u64,
    /// Whether this device has to fetch the file before it can upload it.
    pub(super) is_fetch: bool,
    /// Whether the entry is this user's, and no other node has confirmed the file.
    pub(super) lacks_keeper: bool,
    /// Whether an attempt has started and not been finished.
    pub(super) is_active: bool,
    /// The failures since the last new link, and since the last success.
    pub(super) failure_count: u32,
    pub(super) total_failure_count: u32,
    pub(super) due_at: Instant,
    /// The name and the seal of the file on the group's mirrors, once one was asked.
    pub(super) alias: Option<(BlobId, BlobSeal)>,
}

impl Task {
    fn get_queue_key(&self) -> QueueKey {
        (self.topic, self.is_fetch)
    }

    fn count_failed_turns(&self) -> u32 {
        self.total_failure_count / ATTEMPTS_PER_TURN
    }

    fn compute_rank(&self, key: TaskKey) -> Rank {
        (self.count_failed_turns(), Reverse(self.position), key)
    }

    /// Iterates over the ids by which other nodes request the file.
    fn iter_blob_ids(&self) -> impl Iterator<Item = BlobId> {
        (self.alias.iter().map(|(alias, _)| *alias)).chain([self.blob_id])
    }
}

/// Each task of a queue is active, or in `waiting`, or in `due`.
#[derive(Default)]
struct Queue {
    waiting: BTreeSet<(Instant, TaskKey)>,
    due: BTreeSet<Rank>,
    active_count: usize,
    /// The tasks that have failed a whole turn.
    failed_task_count: u32,
    failed_turn_count: u32,
}

impl Queue {
    fn count_tasks(&self) -> usize {
        self.waiting.len() + self.due.len() + self.active_count
    }
}

#[derive(Default)]
pub(super) struct Tasks {
    by_key: BTreeMap<TaskKey, Task>,
    by_blob_id: BTreeSet<(BlobId, TaskKey)>,
    queues: BTreeMap<QueueKey, Queue>,
}

impl Tasks {
    pub(super) fn get_all(&self) -> &BTreeMap<TaskKey, Task> {
        &self.by_key
    }

    /// Iterates over the tasks whose file has `blob_id` as its id or alias.
    pub(super) fn iter_blob_tasks(
        &self,
        blob_id: BlobId,
    ) -> impl Iterator<Item = (&TaskKey, &Task)> {
        (self.by_blob_id.range((blob_id, TaskKey::new())..))
            .take_while(move |(other_id, _)| *other_id == blob_id)
            .map(|(_, key)| (key, &self.by_key[key]))
    }

    /// Adds `task`. No task may have `key`.
    pub(super) fn insert_task(&mut self, key: TaskKey, task: Task) {
        let queue = self.queues.entry(task.get_queue_key()).or_default();
        match task.is_active {
            true => queue.active_count += 1,
            false => _ = queue.waiting.insert((task.due_at, key.clone())),
        }
        queue.failed_task_count += task.count_failed_turns().min(1);
        queue.failed_turn_count += task.count_failed_turns();
        (self.by_blob_id).extend(task.iter_blob_ids().map(|blob_id| (blob_id, key.clone())));
        self.by_key.insert(key, task);
    }

    pub(super) fn remove_task(&mut self, key: &TaskKey) -> Option<Task> {
        let task = self.by_key.remove(key)?;
        for blob_id in task.iter_blob_ids() {
            self.by_blob_id.remove(&(blob_id, key.clone()));
        }
        let queue = self.queues.get_mut(&task.get_queue_key())?;
        queue.active_count -= usize::from(task.is_active);
        queue.waiting.remove(&(task.due_at, key.clone()));
        queue.due.remove(&task.compute_rank(key.clone()));
        queue.failed_task_count -= task.count_failed_turns().min(1);
        queue.failed_turn_count -= task.count_failed_turns();
        if queue.count_tasks() == 0 {
            self.queues.remove(&task.get_queue_key());
        }
        Some(task)
    }

    /// Applies `update` to the task at `key`, if there is one.
    pub(super) fn update_task(&mut self, key: &TaskKey, update: impl FnOnce(&mut Task)) {
        if let Some(mut task) = self.remove_task(key) {
            update(&mut task);
            self.insert_task(key.clone(), task);
        }
    }

    /// Restarts the backoff of every task, after a new link.
    pub(super) fn reset_delays(&mut self, now: Instant) {
        for (key, mut task) in std::mem::take(self).by_key {
            (task.failure_count, task.due_at) = (0, now + RETRY_DELAY_MIN);
            self.insert_task(key, task);
        }
    }

    /// Makes the tasks at `keys` due at `due_at`. Those that have failed most still go last.
    pub(super) fn wake_tasks(&mut self, due_at: Instant, keys: Vec<TaskKey>) {
        for key in keys {
            self.update_task(&key, |task| task.due_at = task.due_at.min(due_at));
        }
    }

    /// Schedules the next attempt of a task. A success after failures suggests that a keeper or a
    /// holder has returned, so the topic's other tasks follow at once.
    pub(super) fn finish_attempt(&mut self, now: Instant, key: &TaskKey, is_success: bool) {
        let Some(task) = self.by_key.get(key) else {
            return;
        };
        let delay_factor =
            (self.queues[&task.get_queue_key()].count_tasks()).max(self.queues.len());
        let delay_max = RETRY_DELAY_MAX.max(RETRY_DELAY_PER_TASK * delay_factor as u32);
        let (topic, has_recovered) = (task.topic, is_success && task.failure_count > 0);
        self.update_task(key, |task| {
            let delay = RETRY_DELAY_MIN * 2_u32.saturating_pow(task.failure_count);
            (task.failure_count, task.total_failure_count, task.due_at) = match is_success {
                true => (0, 0, now),
                false => (
                    task.failure_count + 1,
                    task.total_failure_count + 1,
                    now + delay.min(delay_max),
                ),
            };
            task.is_fetch &= !is_success;
            task.is_active = false;
        });
        if has_recovered {
            let delayed =
                (self.queues.range((topic, false)..=(topic, true))).flat_map(|(_, queue)| {
                    (queue.waiting.iter().rev()).take_while(|(due_at, _)| *due_at > now)
                });
            self.wake_tasks(now, delayed.map(|(_, key)| key.clone()).collect());
        }
    }

    /// Returns the next task whose `is_fetch` passes `can_start`, or else when one will be due.
    pub(super) fn select_due_task(
        &mut self,
        now: Instant,
        can_start: impl Fn(bool) -> bool,
    ) -> Result<TaskKey, Option<Instant>> {
        for queue in self.queues.values_mut() {
            while queue
                .waiting
                .first()
                .is_some_and(|(due_at, _)| *due_at <= now)
                && let Some((_, key)) = queue.waiting.pop_first()
            {
                queue.due.insert(self.by_key[&key].compute_rank(key));
            }
        }
        let queues = (self.queues.iter())
            .filter(|((_, is_fetch), _)| can_start(*is_fetch))
            .map(|(_, queue)| queue);
        let candidates = queues.clone().filter_map(|queue| {
            let rank = queue.due.first()?;
            // A task that keeps failing counts only once against the first turn of another.
            let queue_turn_count = match rank.0 {
                0 => queue.failed_task_count,
                _ => queue.failed_turn_count,
            };
            Some((queue.active_count, queue_turn_count, rank))
        });
        match candidates.min() {
            Some((_, _, (_, _, key))) => Ok(key.clone()),
            None => Err(queues
                .filter_map(|queue| Some(queue.waiting.first()?.0))
                .min()),
        }
    }
}
