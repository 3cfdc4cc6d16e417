//! Copying logs out of a damaged store. It is treated as an untrusted peer: every record passes
//! the verification of an import.

use std::ops::ControlFlow;

use rusqlite::Row;
use shardfeed_core::replica::{LogRequest, Origin, Replica, ReplicaError};
use shardfeed_core::{Subscription, Topic};

use crate::topics::decode_topic;
use crate::{LogKey, LogKind, LogRow, Store, StoreError, UserList};

/// A read error loses at most this much of the intact data before it.
const BATCH_BYTES: usize = 64 << 10;
/// The number of arrival positions between two commits, which bounds the memory and the WAL.
const COMMIT_INTERVAL_POSITIONS: u64 = 50_000;

impl Store {
    /// Imports what `damaged` can still export. Only a failure of this store is an error.
    pub(super) fn salvage_data(&mut self, damaged: &mut Store) -> Result<(), StoreError> {
        let mut committed_position = 0;
        let mut topics =
            damaged.list_readable_rows("SELECT topic FROM topics NOT INDEXED", [], |row| {
                decode_topic(row, 0)
            });
        topics.sort();
        for topic in topics {
            self.salvage_topic(damaged, topic)?;
            if self.counters.position > committed_position + COMMIT_INTERVAL_POSITIONS {
                committed_position = self.counters.position;
                self.commit()?;
            }
        }
        for list in [UserList::Blocked, UserList::Admitted] {
            for user_id in damaged.list_users(list).unwrap_or_default() {
                self.set_listed(list, &user_id, true)?;
            }
        }
        Ok(())
    }

    fn salvage_topic(&mut self, damaged: &mut Store, topic: Topic) -> Result<(), StoreError> {
        let log_keys = damaged.list_readable_rows(
            "SELECT key FROM logs WHERE key > ?1 << 32 AND key < (?1 + 1) << 32",
            [damaged.find_topic_key(&topic).unwrap_or_default()],
            |row| Ok(LogKey(row.get(0)?)),
        );
        let logs: Vec<_> = log_keys
            .into_iter()
            .filter_map(|key| damaged.get_log_by_key(key).ok()?)
            .collect();
        if self
            .transfer_logs(damaged, topic, &logs, BATCH_BYTES)
            .is_err()
        {
            for log in logs.chunks(1) {
                self.transfer_logs(damaged, topic, log, 1).ok();
            }
        }
        for log in logs
            .iter()
            .filter(|log| log.kind == LogKind::Group || log.visible_limit.is_some())
        {
            if let Some(mut salvaged) = self.get_log(&topic, &log.head.log_id)? {
                self.set_visible_limit(&mut salvaged, log.visible_limit)?;
                self.set_late_cut_off(
                    &salvaged,
                    damaged.get_late_cut_off(log).unwrap_or_default(),
                )?;
            }
        }
        self.database.check_failure()
    }

    fn transfer_logs(
        &mut self,
        damaged: &mut Store,
        topic: Topic,
        logs: &[LogRow],
        batch_bytes: usize,
    ) -> Result<(), ReplicaError> {
        let subscription = Subscription::from(topic);
        let requests = logs.iter().map(|log| LogRequest {
            log_id: log.head.log_id,
            remote_sequence: None,
        });
        let mut export = damaged.start_export(&subscription, requests.collect(), true)?;
        while let Some(batch) = damaged.export_batch(&mut export, batch_bytes)? {
            self.import_batch(&subscription, &batch, Origin::Local)?;
        }
        Ok(())
    }

    /// Lists the rows that decode, up to the first unreadable page.
    fn list_readable_rows<T>(
        &self,
        sql: &str,
        parameters: impl rusqlite::Params,
        decode: impl Fn(&Row<'_>) -> Result<T, StoreError>,
    ) -> Vec<T> {
        let mut values = Vec::new();
        let collect_row = |row: &Row<'_>| {
            values.extend(decode(row));
            Ok(ControlFlow::Continue(()))
        };
        self.database.visit_rows(sql, parameters, collect_row).ok();
        values
    }
}
