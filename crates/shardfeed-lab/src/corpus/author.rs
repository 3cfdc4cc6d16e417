//! Derives every key from the seed, and signs the trees and entries of any member.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use shardfeed_core::group::{EpochKey, GroupDescriptor, GroupKind, encode_founding_operations};
use shardfeed_core::log::{EntryKind, LogWriter, PayloadHeader};
use shardfeed_core::tree::{
    DeviceKeys, LeafSpec, RecoveryPhrase, RootState, TreeWriter, UserKeys, VerifiedCertificate,
};
use shardfeed_core::{GroupId, Secret, UserId};
use shardfeed_node::app::identity::ProvisionedIdentity;

use super::tree::{SignedLog, SignedTree};
use crate::plan::{
    Delivery, EntryIndex, GroupIndex, MemberIndex, NodeIndex, Plan, Target, derive_rng,
    format_purpose,
};

/// The wall clock of every node at time 0. It is fixed so that all hosts sign the same bytes.
pub(crate) const START_WALL_CLOCK_MS: u64 = 1_767_225_600_000;
/// The start of every group's name, for which the files of mirrors are searched.
pub(crate) const GROUP_NAME_PREFIX: &str = "Generated group ";
/// The writer generation of every generated device.
const GENERATION: u64 = 0x5eed_5eed_5eed_5eed;

/// The secrets of a group's first epoch.
#[derive(Debug)]
pub(crate) struct GroupKeys {
    pub(crate) id: GroupId,
    pub(super) descriptor: GroupDescriptor,
    pub(super) announcement_key: Secret,
    pub(super) epoch_key: EpochKey,
}

/// Writes for every member of a plan. Its output depends only on the plan.
#[derive(Debug)]
pub(crate) struct Author {
    pub(super) plan: Arc<Plan>,
    user_ids: Vec<OnceLock<UserId>>,
    groups: Vec<OnceLock<GroupKeys>>,
    /// For each member, the entries that the lab signs.
    signed_entries: HashMap<MemberIndex, Vec<EntryIndex>>,
    pub(super) file_ids: parking_lot::Mutex<HashMap<EntryIndex, Vec<shardfeed_core::BlobId>>>,
}

/// A log before it is signed.
struct LogOutline {
    target: Target,
    device: u32,
    is_membership: bool,
    /// Whether the log exists before its first entry.
    is_initial: bool,
    entries: Vec<EntryIndex>,
}

impl Author {
    pub(crate) fn new(plan: Arc<Plan>) -> Self {
        let mut signed_entries = HashMap::<_, Vec<_>>::new();
        for (index, entry) in plan
            .traffic
            .list_entries()
            .filter(|(_, entry)| entry.delivery != Delivery::Published)
        {
            signed_entries.entry(entry.author).or_default().push(index);
        }
        let user_count = plan.population.count_members() as usize + plan.topology.nodes.len()
            - plan.topology.devices.len();
        Self {
            user_ids: vec![OnceLock::new(); user_count],
            groups: (0..plan.population.count_groups())
                .map(|_| OnceLock::new())
                .collect(),
            signed_entries,
            file_ids: Default::default(),
            plan,
        }
    }

    pub(crate) fn derive_phrase(&self, member: MemberIndex) -> RecoveryPhrase {
        derive_phrase(self.plan.scenario.seed, member)
    }

    fn derive_device_keys(&self, member: MemberIndex, device: u32) -> DeviceKeys {
        derive_device_keys(self.plan.scenario.seed, member, device)
    }

    pub(crate) fn derive_identity(&self, node: NodeIndex) -> ProvisionedIdentity {
        self.derive_identity_at(node, 0.0)
    }

    /// A relay has another identity after a `replace_relay` event.
    pub(crate) fn derive_identity_at(&self, node: NodeIndex, time_s: f64) -> ProvisionedIdentity {
        let planned = self.plan.topology.get_node(node);
        derive_identity(
            self.plan.get_identity_seed(node, time_s),
            planned.member,
            planned.device,
        )
    }

    /// Creates the store of the relay that replaces `relay`. It holds only that relay's own root.
    pub(crate) fn create_successor_store(
        &self,
        relay: NodeIndex,
        directory: &std::path::Path,
    ) -> anyhow::Result<()> {
        let identity = self.derive_identity_at(relay, f64::INFINITY);
        let tree = SignedTree {
            root: vec![RootState::create_user(&identity.user, &identity.device).1],
            ..SignedTree::default()
        };
        let mut store = super::open_store(directory, true)?;
        tree.insert_root(&mut store)?;
        Ok(store.commit().map(drop)?)
    }

    pub(crate) fn get_user_id(&self, member: MemberIndex) -> UserId {
        *self.user_ids[member as usize]
            .get_or_init(|| UserKeys::from_phrase(&self.derive_phrase(member)).user_id())
    }

    pub(crate) fn get_group(&self, group: GroupIndex) -> &GroupKeys {
        self.groups[group as usize].get_or_init(|| {
            let rng = &mut derive_rng(self.plan.scenario.seed, "group", &[group]);
            let (population, founder) = (&self.plan.population, self.plan.get_founder(group));
            let (kind, name) = match *population.get_group_members(group) {
                [left, right] if population.is_direct_chat(group) => {
                    let partner = if left == founder { right } else { left };
                    (GroupKind::Direct(self.get_user_id(partner)), String::new())
                }
                _ => (
                    GroupKind::MembersInvite,
                    format!("{GROUP_NAME_PREFIX}{group}"),
                ),
            };
            let descriptor = GroupDescriptor::generate(self.get_user_id(founder), kind, name, rng);
            GroupKeys {
                id: descriptor.compute_group_id(),
                announcement_key: descriptor.derive_announcement_key(),
                descriptor,
                epoch_key: EpochKey::generate(rng),
            }
        })
    }

    /// Signs the root of `member` and the logs whose target satisfies `is_selected`.
    pub(super) fn sign_tree(
        &self,
        member: MemberIndex,
        is_selected: impl Fn(Target) -> bool,
    ) -> anyhow::Result<SignedTree> {
        let devices: Vec<DeviceKeys> = (0..self.plan.population.count_devices(member))
            .map(|device| self.derive_device_keys(member, device))
            .collect();
        let mut tree = self.sign_root(member, &devices)?;
        let mut writers: Vec<TreeWriter> = devices
            .into_iter()
            .map(|device| TreeWriter::new(self.get_user_id(member), device, GENERATION))
            .collect();
        let outlines: Vec<_> = self
            .outline_logs(member)
            .into_iter()
            .map(|outline| {
                let spec = self.create_spec(&outline);
                let shard = (
                    outline.device,
                    writers[outline.device as usize].locate_shard(&spec).index,
                );
                (outline, spec, shard)
            })
            .collect();
        // An announcement commits to the earlier entries of its shard, selected or not.
        let last_selected: HashMap<_, _> = (outlines.iter().enumerate())
            .filter(|(_, (outline, ..))| is_selected(outline.target))
            .map(|(index, (.., shard))| (shard, index))
            .collect();
        for (index, (outline, spec, shard)) in outlines.iter().enumerate() {
            if last_selected.get(shard).is_none_or(|&last| last < index) {
                continue;
            }
            let (announcement, leaf, writer) =
                writers[outline.device as usize].announce_log(spec)?;
            if is_selected(outline.target) {
                let opening_entry = outline
                    .entries
                    .first()
                    .copied()
                    .filter(|_| !outline.is_initial);
                let mut log = SignedLog {
                    device: outline.device,
                    opening_entry,
                    announcement,
                    leaf,
                    runs: Vec::new(),
                    branches: Vec::new(),
                };
                self.sign_runs(outline, writer, &mut log)?;
                tree.log_groups.push(outline.target.as_group());
                tree.logs.push(log);
            }
        }
        tree.logs.shrink_to_fit();
        Ok(tree)
    }

    fn sign_root(&self, member: MemberIndex, devices: &[DeviceKeys]) -> anyhow::Result<SignedTree> {
        let user = UserKeys::from_phrase(&self.derive_phrase(member));
        self.user_ids[member as usize].get_or_init(|| user.user_id());
        let (mut state, first_entry) = RootState::create_user(&user, &devices[0]);
        let unused_devices = (devices.len() as u32..self.plan.population.get_root_length(member))
            .map(|device| self.derive_device_keys(member, device));
        let mut root = vec![first_entry];
        for device in devices[1..].iter().cloned().chain(unused_devices) {
            root.push(state.append_entry(&devices[0], device.build_enroll_operation())?);
        }
        let certificates = devices.iter().map(|device| {
            VerifiedCertificate::new(
                state.head()?.clone(),
                state.prove_device(device.device_id())?,
            )
            .ok()
        });
        Ok(SignedTree {
            root,
            certificates: certificates
                .collect::<Option<_>>()
                .context("the root lacks a device")?,
            ..SignedTree::default()
        })
    }

    /// Lists the logs of `member` in the order of their announcement.
    fn outline_logs(&self, member: MemberIndex) -> Vec<LogOutline> {
        let Plan {
            population,
            traffic,
            ..
        } = &*self.plan;
        let founded_groups = population
            .get_member_groups(member)
            .iter()
            .filter(|&&group| self.plan.get_founder(group) == member);
        let mut outlines: Vec<LogOutline> = founded_groups
            .map(|&group| LogOutline {
                target: Target::Group(group),
                device: 0,
                is_membership: true,
                is_initial: true,
                entries: Vec::new(),
            })
            .collect();
        let initial = population
            .list_initial_targets(member)
            .map(|target| (target, population.get_log_device(member, target), None));
        let written = self
            .signed_entries
            .get(&member)
            .into_iter()
            .flatten()
            .map(|&index| {
                let entry = traffic.get_entry(index);
                (entry.target, entry.device, Some(index))
            });
        let mut positions = HashMap::new();
        for (target, device, entry) in initial.chain(written) {
            let position = *positions.entry((target, device)).or_insert_with(|| {
                outlines.push(LogOutline {
                    target,
                    device,
                    is_membership: false,
                    is_initial: entry.is_none(),
                    entries: Vec::new(),
                });
                outlines.len() - 1
            });
            outlines[position].entries.extend(entry);
        }
        if self.plan.omits_idle_logs(member) {
            outlines.retain(|outline| {
                outline.target.as_group().is_some() || !outline.entries.is_empty()
            });
        }
        outlines
    }

    fn create_spec(&self, outline: &LogOutline) -> LeafSpec {
        match outline.target {
            Target::Public(purpose) => LeafSpec::for_purpose(&format_purpose(purpose)),
            Target::Group(group) => {
                let create = if outline.is_membership {
                    LeafSpec::for_membership
                } else {
                    LeafSpec::for_group
                };
                create(
                    self.get_group(group).id,
                    &self.get_group(group).announcement_key,
                )
            }
        }
    }

    /// Signs each entry after the history by itself, as a device does that publishes them one at a time.
    fn sign_runs(
        &self,
        outline: &LogOutline,
        mut writer: LogWriter,
        log: &mut SignedLog,
    ) -> anyhow::Result<()> {
        if let (true, Target::Group(group)) = (outline.is_membership, outline.target) {
            log.runs.extend(
                writer
                    .append_runs(self.encode_founding_payloads(group))?
                    .into_iter()
                    .map(|run| (None, run)),
            );
        }
        let (history_length, run_length) = (
            (outline.entries).partition_point(|&entry| {
                self.plan.traffic.get_entry(entry).time_s < self.plan.history_end_s
            }),
            self.plan
                .scenario
                .history
                .entries_per_signature
                .unwrap_or(1),
        );
        let (history, later_entries) = outline.entries.split_at(history_length);
        for entries in history.chunks(run_length as usize) {
            let payloads = entries.iter().map(|&entry| self.encode_payload(entry));
            let runs = writer.append_runs(payloads.collect::<anyhow::Result<Vec<_>>>()?)?;
            log.runs
                .extend(runs.into_iter().map(|run| (Some(entries[0]), run)));
        }
        for &entry in later_entries {
            let payloads = vec![self.encode_payload(entry)?];
            if self.plan.traffic.get_entry(entry).delivery == Delivery::ForkBranch {
                log.branches
                    .push((entry, writer.clone().append_run(payloads)?));
            } else {
                log.runs.push((Some(entry), writer.append_run(payloads)?));
            }
        }
        log.runs.shrink_to_fit();
        Ok(())
    }

    fn encode_founding_payloads(&self, group: GroupIndex) -> impl Iterator<Item = Vec<u8>> {
        let Plan {
            population,
            topology,
            traffic,
            ..
        } = &*self.plan;
        let stand_ins = topology
            .get_group_stand_ins(group)
            .iter()
            .map(|&node| topology.get_node(node).member);
        let members = population
            .get_group_members(group)
            .iter()
            .copied()
            .chain(stand_ins);
        let user_ids: Vec<UserId> = members
            .filter(|&member| member != self.plan.get_founder(group))
            .map(|member| self.get_user_id(member))
            .collect();
        let time_s = traffic
            .entries
            .first()
            .map_or(0.0, |entry| entry.time_s.min(0.0));
        let mirror = self.plan.find_mirror(group);
        let mirror_id = mirror.map(|relay| self.get_user_id(topology.get_node(relay).member));
        let epoch_key = &self.get_group(group).epoch_key;
        let bodies = encode_founding_operations(epoch_key, &user_ids, mirror_id.as_slice());
        bodies
            .into_iter()
            .map(move |body| build_payload(time_s, &body))
    }

    fn encode_payload(&self, entry: EntryIndex) -> anyhow::Result<Vec<u8>> {
        let planned = self.plan.traffic.get_entry(entry);
        let content = (self.generate_file_content(entry))
            .unwrap_or_else(|| self.plan.generate_content(entry, None));
        let (mut body, is_compressed) = self.plan.scenario.content.encode_content(content);
        if let Target::Group(group) = planned.target {
            body = self
                .get_group(group)
                .epoch_key
                .seal_content(&self.get_user_id(planned.author), &body)
                .context("the epoch key cannot seal")?;
        }
        let header = PayloadHeader {
            is_compressed,
            ..create_header(planned.time_s)
        };
        Ok(header.build_payload(&body))
    }
}

fn derive_phrase(seed: u64, member: MemberIndex) -> RecoveryPhrase {
    RecoveryPhrase::generate(&mut derive_rng(seed, "user", &[member]))
}

fn derive_device_keys(seed: u64, member: MemberIndex, device: u32) -> DeviceKeys {
    DeviceKeys::generate(&mut derive_rng(seed, "device", &[member, device]))
}

/// Derives the keys of the device of `member` with index `device` from the scenario's `seed`.
pub(crate) fn derive_identity(seed: u64, member: MemberIndex, device: u32) -> ProvisionedIdentity {
    ProvisionedIdentity {
        user: UserKeys::from_phrase(&derive_phrase(seed, member)),
        device: derive_device_keys(seed, member, device),
        generation: GENERATION,
    }
}

/// Prefixes `body` with the header of an entry written at `time_s`.
pub(super) fn build_payload(time_s: f64, body: &[u8]) -> Vec<u8> {
    create_header(time_s).build_payload(body)
}

fn create_header(time_s: f64) -> PayloadHeader {
    let timestamp_ms = START_WALL_CLOCK_MS.saturating_add_signed((time_s * 1000.0) as i64);
    PayloadHeader::new(EntryKind::Content, timestamp_ms, 0)
}
