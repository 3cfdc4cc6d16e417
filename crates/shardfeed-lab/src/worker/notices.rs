//! The community of a scenario with `notice` events, and the time that each warning takes to each device.

use std::sync::Arc;

use anyhow::Context;
use rand::SeedableRng;
use shardfeed_core::community::{
    BatchSecret, COMMUNITY_PURPOSE, CardId, CardTerms, Officer, Record, VersionedRecord, Village,
    VillageKey,
};
use shardfeed_core::replica::{LogRequest, Origin, Replica};
use shardfeed_core::{Instant, Secret, SeededRng, Selection, Subscription, Topic, UserId};
use shardfeed_node::app::AppConfig;
use shardfeed_node::app::community::{NewOfficialPost, OfficialPostQuery};
use shardfeed_node::app::feed::{Audience, PageRequest};
use shardfeed_node::{App, Event};
use shardfeed_store::Store;

use super::Worker;
use super::running_node::RunningNode;
use crate::corpus::{Author, START_WALL_CLOCK_MS};
use crate::plan::{NodeIndex, Plan, Role};
use crate::relay::Request;
use crate::report::Check;
use crate::scenario::EventKind;

/// A device counts as connected if its links stay up for this time after a warning is issued.
const CONNECTED_S: f64 = 10.0;
const VILLAGE_ID: u32 = 1;
/// With its number, it has the length of a real warning.
const WARNING_TEXT: &str = "上游水库将于今晚八时泄洪，河水预计上涨两米。请沿河各户立即带上老人和孩子，转移到村小学。不要过桥，不要返回取物。";

/// An office that has no running device. Every worker derives the same one.
pub(super) struct Community {
    community_id: UserId,
    /// The office's whole topic.
    records_batch: Vec<u8>,
    batch_secret: BatchSecret,
    officer_node: NodeIndex,
    issue_times_s: Vec<f64>,
}

fn is_connected(plan: &Plan, node: NodeIndex, at_s: f64) -> bool {
    let interruptions = plan.faults.get_node(node).list_interruptions();
    (interruptions.iter()).all(|intervals| !intervals.overlaps(&(at_s..at_s + CONNECTED_S)))
}

fn create_subscription(community_id: UserId) -> Subscription {
    Subscription {
        topic: Topic::User(community_id),
        selection: Selection::Purposes([COMMUNITY_PURPOSE.into()].into()),
    }
}

impl Community {
    /// Returns `None` if the scenario has no `notice` event.
    pub(super) fn create(plan: &Plan, author: &Author) -> anyhow::Result<Option<Self>> {
        let events = plan.scenario.events.iter();
        let notices = events.filter(|event| matches!(event.kind, EventKind::Notice {}));
        let issue_times_s = Vec::from_iter(notices.map(|event| event.at_s));
        if issue_times_s.is_empty() {
            return Ok(None);
        }
        let officer_node = (plan.topology.devices.clone())
            .find(|&node| {
                plan.topology.find_relay(node).is_some()
                    && (issue_times_s.iter()).all(|at_s| is_connected(plan, node, *at_s))
            })
            .context("no device with a relay is connected at every notice event")?;
        let mut rng = SeededRng::seed_from_u64(plan.scenario.seed);
        let batch_secret = BatchSecret(Secret::generate(&mut rng));
        // The cards' batch is omitted. With a verified card a device writes its attestation to each of its
        // groups, which forks the logs whose later entries the corpus has signed in advance.
        let records = [
            Record::Charter {
                name: "Commons".into(),
            },
            Record::Village {
                village_id: VILLAGE_ID,
                village: Village {
                    name: "Valley".into(),
                    relay_ids: Vec::new(),
                    follow_ids: Vec::new(),
                },
            },
            Record::Officer {
                user_id: author.get_user_id(plan.topology.get_node(officer_node).member),
                officer: Some(Officer {
                    name: "Head".into(),
                    title: "Head".into(),
                    village_id: Some(VILLAGE_ID),
                    term: 1,
                }),
            },
        ];
        let contents = records
            .map(|record| serde_json::json!(VersionedRecord { version: 1, record }).to_string());
        let store = Store::open_in_memory(&mut rng)?;
        let config = AppConfig::default();
        let mut office = App::open(config, store, rng, Instant::ZERO, START_WALL_CLOCK_MS)?;
        office.publish_bytes(&Audience::Public(COMMUNITY_PURPOSE.into()), &contents)?;
        let community_id = office.get_user_id();
        let (store, subscription) = (office.get_store(), create_subscription(community_id));
        let heads = store.list_heads(&subscription)?.into_iter();
        let requests = heads.map(|head| LogRequest {
            log_id: head.log_id,
            remote_sequence: None,
        });
        let mut export = store.start_export(&subscription, requests.collect(), true)?;
        let records_batch = store.export_batch(&mut export, usize::MAX)?;
        Ok(Some(Self {
            community_id,
            records_batch: records_batch.context("the office has no records")?,
            batch_secret,
            officer_node,
            issue_times_s,
        }))
    }

    /// Enrols a device, or makes a relay serve the community.
    pub(super) async fn add_node(&self, node: &RunningNode, member: u32) -> anyhow::Result<()> {
        let community_id = self.community_id;
        let node = match node {
            RunningNode::Local(node) => node,
            RunningNode::Relay { process, .. } => {
                return (process.send_request(Request::JoinCommunity(community_id))).await;
            }
        };
        let terms = CardTerms {
            community_id,
            card_id: CardId {
                batch_id: 1,
                serial: member + 1,
            },
            village_id: VILLAGE_ID,
            use_limit: 1,
        };
        let village_key = VillageKey::derive(&self.batch_secret.0, VILLAGE_ID);
        let card = (self.batch_secret).issue_card(terms, None, village_key, String::new());
        let batch = self.records_batch.clone();
        let enrol = move |app: &mut App| {
            // The warm-up has enrolled it.
            if app.get_community()?.is_some() {
                return Ok(());
            }
            let subscription = create_subscription(community_id);
            (app.get_store()).import_batch(&subscription, &batch, Origin::Bundle)?;
            app.enrol(&card.encode_code())
        };
        Ok(node.call(enrol).await?)
    }
}

/// Returns one task for each warning, which the device `node` issues or waits for.
pub(super) fn list_watches(
    worker: &Arc<Worker>,
    node: NodeIndex,
) -> Vec<impl Future<Output = ()> + use<>> {
    let (planned, faults) = (
        worker.plan.topology.get_node(node),
        worker.plan.faults.get_node(node),
    );
    let community = (worker.community.as_ref()).filter(|_| {
        planned.role == Role::Device
            && planned.added_at_s.is_none()
            && faults.disk_losses.is_empty()
    });
    let times_s = community.map_or(&[][..], |community| &community.issue_times_s);
    let is_officer = community.is_some_and(|community| community.officer_node == node);
    let create_watch = |(index, &at_s): (usize, &f64)| {
        let (worker, text) = (worker.clone(), format!("{index} {WARNING_TEXT}"));
        async move {
            tokio::time::sleep_until(worker.clock.to_instant(at_s)).await;
            let result = match is_officer {
                true => issue_warning(&worker, node, text).await,
                false => measure_warning(&worker, node, text, at_s).await,
            };
            if let Err(error) = result {
                let message = format_args!("lacks the warning of {at_s:.1} s: {error:#}");
                worker.add_violation(Check::Delivery, node, message);
            }
        }
    };
    times_s.iter().enumerate().map(create_watch).collect()
}

async fn issue_warning(worker: &Worker, node: NodeIndex, text: String) -> anyhow::Result<()> {
    let warning = NewOfficialPost {
        text,
        village_id: Some(VILLAGE_ID),
        is_urgent: true,
        valid_minutes: None,
    };
    let publish = move |app: &mut App| app.publish_official_post(&warning).map(drop);
    Ok(worker.call_node(node, publish).await?)
}

async fn measure_warning(
    worker: &Worker,
    node: NodeIndex,
    text: String,
    at_s: f64,
) -> anyhow::Result<()> {
    let has_warning = move |app: &mut App| {
        let list =
            app.list_official_posts(&OfficialPostQuery::default(), &PageRequest::default())?;
        Ok(list.posts.iter().any(|post| post.text == text))
    };
    let waiting = async {
        loop {
            let mut events = worker.wait_for_node(node).await.subscribe_events();
            if worker.call_node(node, has_warning.clone()).await? {
                return anyhow::Ok(worker.clock.read_time_s());
            }
            while (events.recv().await).is_ok_and(|event| event != Event::Community) {}
        }
    };
    let arrival_s = (worker.clock.run_until_stop(waiting).await).context("the run ended")??;
    let (faults, notices) = (
        worker.plan.faults.get_node(node),
        &mut worker.record.lock().notices,
    );
    if is_connected(&worker.plan, node, at_s) {
        notices.connected.add_sample(arrival_s - at_s);
    } else {
        let online_s = faults.find_running_time(faults.offline.find_gap(at_s));
        notices
            .interrupted
            .add_sample((arrival_s - online_s).max(0.0));
    }
    Ok(())
}
