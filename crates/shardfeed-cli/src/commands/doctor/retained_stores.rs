//! The earlier databases in a data directory: `damaged-N` and `upgrade-backup-N`.

use std::path::Path;

use shardfeed_core::Topic;
use shardfeed_store::{DamageReport, IncompleteLog, list_damaged_stores};

use super::Finding;

/// The most logs that are named for one damaged database.
const NAMED_LOG_COUNT_MAX: usize = 20;
/// The backup of store version 1, in which a mirror has the whole descriptor of each group.
const NAMED_GROUPS_BACKUP: &str = "upgrade-backup-1";

pub(super) fn check_retained_stores(data_directory: &Path) -> Vec<Finding> {
    let mut findings = Vec::new();
    for (path, byte_count) in list_damaged_stores(data_directory).unwrap_or_default() {
        let report = DamageReport::read_file(&path);
        findings.push(describe_damaged_store(&path, byte_count, &report));
        let logs = report.incomplete_logs.iter().take(NAMED_LOG_COUNT_MAX);
        findings.extend(logs.map(|log| describe_incomplete_log(&path, log)));
    }
    let path = data_directory.join(NAMED_GROUPS_BACKUP);
    if path.exists() {
        findings.push(Finding::warning(
            "backup_has_group_names",
            format!(
                "{} holds the store of release 0.1.0, in which the names of mirrored groups are readable.",
                path.display()
            ),
            "The node deletes it 14 days after the upgrade. Delete it now if you need no rollback.",
        ));
    }
    findings
}

fn describe_damaged_store(path: &Path, byte_count: u64, report: &DamageReport) -> Finding {
    let message = format!(
        "{} holds a damaged database of {byte_count} bytes, which reduces a relay's default store_bytes_max.",
        path.display()
    );
    let advice = match report.is_refilled {
        true => "The store has all of its entries again, and the node deletes it after 14 days."
            .to_owned(),
        false => format!(
            "It may have entries that the store lacks (incomplete logs: {}), also ones that their authors have deleted since. The node keeps it until peers supply them. To give them up, delete it and restart the node.",
            report.incomplete_logs.len()
        ),
    };
    Finding::warning("damaged_store", message, advice)
}

fn describe_incomplete_log(path: &Path, log: &IncompleteLog) -> Finding {
    let location = match log.topic {
        Topic::Group(group_id) => format!(" in group {group_id}"),
        _ => String::new(),
    };
    Finding::warning(
        "incomplete_log",
        format!(
            "Log {} of user {}{location} had {} entries, of which some in {} cannot be verified.",
            log.log_id,
            log.author,
            log.sequence,
            path.display()
        ),
        "Connect a peer that holds the log, such as a device of its author.",
    )
}
