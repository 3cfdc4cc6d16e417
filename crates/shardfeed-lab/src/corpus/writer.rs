//! Writes entries on running nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::Context;
use rayon::prelude::*;
use shardfeed_core::log::LogWriter;
use shardfeed_core::replica::Origin;
use shardfeed_core::{BlobId, Topic};
use shardfeed_node::App;
use shardfeed_node::app::feed::Audience;
use shardfeed_store::{LogKind, Store};

use super::Author;
use super::author::build_payload;
use super::record::{PublicRecord, TreeRecord, check_insertion};
use super::tree::SignedTree;
use crate::plan::{Delivery, EntryIndex, MemberIndex, NodeIndex, Target, format_purpose};

/// The signed entries that one process injects during the run, by author.
#[derive(Debug, Default)]
pub(crate) struct Injections(BTreeMap<MemberIndex, SignedTree>);

impl Author {
    /// Signs the entries that are injected at `nodes`, so that signing does not count as latency.
    pub(crate) fn sign_injections(&self, nodes: &Range<NodeIndex>) -> anyhow::Result<Injections> {
        let mut topics = BTreeMap::<MemberIndex, BTreeSet<_>>::new();
        for entry in &self.plan.traffic.entries {
            if matches!(entry.delivery, Delivery::Injected | Delivery::ForkBranch)
                && entry.source.is_some_and(|source| nodes.contains(&source))
            {
                topics
                    .entry(entry.author)
                    .or_default()
                    .insert(entry.target.as_group());
            }
        }
        let trees = topics.into_par_iter().map(|(member, topics)| {
            Ok((
                member,
                self.sign_tree(member, |target| topics.contains(&target.as_group()))?,
            ))
        });
        trees.collect::<anyhow::Result<_>>().map(Injections)
    }

    fn list_injected_records<'a>(
        &self,
        entry: EntryIndex,
        injections: &'a Injections,
        includes_history: bool,
    ) -> anyhow::Result<Vec<TreeRecord<'a>>> {
        let planned = self.plan.traffic.get_entry(entry);
        let tree = injections
            .0
            .get(&planned.author)
            .context("the entry was not signed")?;
        Ok(tree.list_entry_records(planned.target, entry, includes_history))
    }

    /// Returns the records that inject the public `entry` at a relay. A relay that lost its disk
    /// needs `includes_history`, which adds the author's earlier public records.
    pub(crate) fn export_injection(
        &self,
        entry: EntryIndex,
        injections: &Injections,
        includes_history: bool,
    ) -> anyhow::Result<Vec<PublicRecord>> {
        let records = self.list_injected_records(entry, injections, includes_history)?;
        records.into_iter().map(PublicRecord::try_from).collect()
    }

    /// Writes `entry` on its source, whose application is `app`.
    pub(crate) fn write_entry(
        &self,
        app: &mut App,
        entry: EntryIndex,
        blob_id: Option<BlobId>,
        injections: &Injections,
    ) -> anyhow::Result<()> {
        let planned = self.plan.traffic.get_entry(entry);
        if planned.delivery != Delivery::Published {
            let mut insert_records = |includes_history| {
                let records = self.list_injected_records(entry, injections, includes_history)?;
                records
                    .into_iter()
                    .try_for_each(|record| record.insert_into(app.get_store()))
            };
            return insert_records(false).or_else(|_| insert_records(true));
        }
        let audience = match planned.target {
            Target::Public(purpose) => Audience::Public(format_purpose(purpose)),
            Target::Group(group) => Audience::Group(self.get_group(group).id),
        };
        let content = (self.generate_file_content(entry))
            .unwrap_or_else(|| self.plan.generate_content(entry, blob_id));
        app.publish_bytes(&audience, &[content])?;
        Ok(())
    }

    /// Extends every public log in `store`, that of the corrupt peer `node`, by an entry signed
    /// with the wrong key. The node then serves these entries like any other.
    pub(crate) fn forge_entries(&self, store: &mut Store, node: NodeIndex) -> anyhow::Result<()> {
        let device = self.derive_identity(node).device;
        for member in self.plan.list_subscribed_members(node) {
            let topic = Topic::User(self.get_user_id(member));
            for log in store
                .list_topic_logs(&topic)?
                .iter()
                .filter(|log| log.kind == LogKind::Public)
            {
                let mut writer = LogWriter::new(log.head.log_id, device.signing_key().clone());
                writer.resume_after(log.head.sequence, log.head.hash);
                let run = writer.append_run(vec![build_payload(0.0, br#"{"text":"forged"}"#)])?;
                check_insertion(store.insert_run(&topic, &run, Origin::Local)?, "forged run")?;
            }
        }
        Ok(())
    }
}
