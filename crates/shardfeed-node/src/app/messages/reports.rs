//! A member's report of a message, which only the group's admins can read.

use std::collections::BTreeSet;

use rand::RngExt;
use serde::Serialize;
use shardfeed_core::crypto::EncryptionKey;
use shardfeed_core::group::Role;
use shardfeed_core::{GroupId, Hash, Topic, UserId};
use shardfeed_store::EntryFilter;

use super::details::{Quote, QuoteState, shorten_quote};
use super::record::{Record, RecordKind, RecordValue};
use super::record_index::{RecordIndex, StoredRecord};
use super::report_index::{ReportBody, compute_report_id};
use crate::app::attachments::EntryAddress;
use crate::app::feed::EntryQuery;
use crate::app::membership::administration::parse_reason;
use crate::{App, Error, Reason, Result};

/// A report is sealed to at most this many devices, so that it fits in an entry.
const RECIPIENT_COUNT_MAX: usize = 256;

/// A report that no admin has closed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct Report {
    /// Identifies it.
    #[schema(value_type = String)]
    pub report_id: Hash,
    /// The member who wrote it.
    #[schema(value_type = String)]
    pub reporter: UserId,
    /// That member's nickname or name.
    pub reporter_name: Option<String>,
    /// Why. It may be empty.
    pub reason: String,
    /// The reporter's wall clock, in milliseconds since the Unix epoch. It is not verified.
    pub timestamp: u64,
    /// The reported message, with the text that the reporter saw.
    pub message: Quote,
    /// Whether its author has changed that text since.
    pub is_edited: bool,
}

impl Report {
    /// Returns a key that sorts the newest report first.
    pub fn get_sort_key(&self) -> (u64, Hash) {
        (!self.timestamp, self.report_id)
    }
}

impl App {
    /// Reports a message to the present admins of its group. The other members' devices learn only that
    /// this user has written a report.
    pub fn report_message(&mut self, entry_id: Hash, reason: &str) -> Result<()> {
        let message = self.find_message(entry_id)?;
        let edit = self.find_edit(&message.item, &message.content)?;
        let body = ReportBody {
            entry_id,
            reason: parse_reason(reason)?.into(),
            edit_position: edit.map(|edit| edit.position),
        };
        let group_id = message.group_id;
        if self.get_group(group_id)?.direct_user_id.is_some() {
            return Err(Error::InvalidArgument(format!(
                "entry {entry_id} is in a direct conversation, which has no admins to report to"
            )));
        }
        self.require_record_right(group_id)?;
        let recipients = self.list_admin_keys(group_id)?;
        if recipients.is_empty() {
            return Err(Reason::NoAdminDevice.to_error(format!(
                "this device knows no device of an admin of group {group_id}"
            )));
        }
        let origin = (group_id, self.get_user_id());
        let value = body.seal(origin, recipients, &mut self.rng);
        let subject = Hash(self.rng.random());
        self.set_register(group_id, subject, value)
    }

    /// Lists the encryption key of each admin's device that has a log in the group and is not removed.
    fn list_admin_keys(&mut self, group_id: GroupId) -> Result<Vec<(UserId, EncryptionKey)>> {
        let (history, mut keys) = (self.load_membership_history(group_id)?, BTreeSet::new());
        for (admin, _) in (history.roster.iter_members()).filter(|(_, role)| *role == Role::Admin) {
            for log in (self.store).list_author_logs(&Topic::Group(group_id), &admin.user_id)? {
                let author = self.get_log_author(&log)?;
                if history.roster.may_hold_keys(&author)
                    && let Some(certificate) =
                        (self.store).read_member_certificate(&admin.user_id, &author.device_id)?
                    && let Ok(certificate) = certificate.verify()
                    && let Some(record) = certificate.record().filter(|_| !certificate.is_removed())
                {
                    keys.insert((admin.user_id, record.encryption_key));
                }
            }
        }
        Ok(keys.into_iter().take(RECIPIENT_COUNT_MAX).collect())
    }

    /// Returns the open reports that this device can read. A user who is no admin has none.
    fn open_reports(&mut self, group_id: GroupId) -> Result<Vec<(StoredRecord, ReportBody)>> {
        let (index, is_admin) = (
            RecordIndex(group_id),
            self.require_group_admin(group_id).is_ok(),
        );
        let mut reports = match is_admin {
            true => index.list_records(&self.store, RecordKind::Report, None)?,
            false => Vec::new(),
        };
        if reports.is_empty() {
            return Ok(Vec::new());
        }
        let history = self.load_membership_history(group_id)?;
        index.retain_open_reports(&self.store, &history.roster, &mut reports)?;
        let (keys, mut opened) = (self.list_decryption_keys()?, Vec::new());
        for stored in reports {
            if !self.store.is_blocked(&stored.author.user_id)?
                && let Some(body) = ReportBody::open(&stored, self.get_user_id(), &keys)
                && parse_reason(&body.reason).is_ok()
            {
                opened.push((stored, body));
            }
        }
        Ok(opened)
    }

    pub(in crate::app) fn count_reports(&mut self, group_id: GroupId) -> Result<usize> {
        Ok(self.open_reports(group_id)?.len())
    }

    /// Lists the open reports, newest first: at most 200, and 10 per member. Only admins may.
    pub fn list_reports(&mut self, group_id: GroupId) -> Result<Vec<Report>> {
        self.require_group_admin(group_id)?;
        let mut reports = Vec::new();
        for (stored, body) in self.open_reports(group_id)? {
            let (message, is_edited) = self.describe_reported_message(group_id, &body)?;
            reports.push(Report {
                report_id: compute_report_id(&stored),
                reporter: stored.author.user_id,
                reporter_name: self.get_member_name(Some(group_id), stored.author.user_id)?,
                reason: body.reason,
                timestamp: stored.record.version,
                message,
                is_edited,
            });
        }
        reports.sort_by_key(Report::get_sort_key);
        Ok(reports)
    }

    /// Returns the message as its reporter saw it, and whether an edit has replaced that text. The text
    /// comes from the author's signed entries, so the reporter cannot forge it.
    fn describe_reported_message(
        &mut self,
        group_id: GroupId,
        body: &ReportBody,
    ) -> Result<(Quote, bool)> {
        let mut quote = self.describe_quote(group_id, body.entry_id)?;
        if quote.state != QuoteState::Shown {
            quote.author = self.find_stored_author(group_id, &body.entry_id)?;
            if let Some(author) = quote.author {
                quote.author_name = self.get_member_name(Some(group_id), author)?;
            }
            return Ok((quote, false));
        }
        let message = self.find_message(body.entry_id)?;
        let edit = self.find_edit(&message.item, &message.content)?;
        if edit.map(|edit| edit.position) == body.edit_position {
            return Ok((quote, false));
        }
        let Some((log_id, sequence)) = body.edit_position else {
            quote.text = message.content.get_text().map(shorten_quote);
            return Ok((quote, true));
        };
        let address = EntryAddress {
            topic: Topic::Group(group_id),
            log_id,
            sequence,
        };
        quote.text = match self.read_record(group_id, address)? {
            Some((
                item,
                Record {
                    subject,
                    value: RecordValue::Edit(text),
                    ..
                },
            )) if (item.log.author, subject) == (message.entry.author, body.entry_id) => {
                Some(shorten_quote(&text))
            }
            _ => None,
        };
        let is_edited = quote.text.is_some();
        if !is_edited {
            (quote.state, quote.media_type) = (QuoteState::Missing, None);
        }
        Ok((quote, is_edited))
    }

    /// Returns the author of the group's message `entry_id`, also if it is hidden or erased.
    fn find_stored_author(&self, group_id: GroupId, entry_id: &Hash) -> Result<Option<UserId>> {
        let filter = EntryFilter {
            include_hidden: true,
            ..self.create_entry_filter(&EntryQuery {
                group_id: Some(group_id),
                ..EntryQuery::default()
            })
        };
        let log = match self.store.find_entry(entry_id, &filter, None)?.items.pop() {
            Some(item) => Some(item.log),
            None => self.store.find_erased_entry_log(entry_id)?,
        };
        Ok((log.filter(|log| log.get_group_id() == Some(group_id))).map(|log| log.author))
    }

    /// Marks a report as handled, for all admins.
    pub fn close_report(&mut self, group_id: GroupId, report_id: Hash) -> Result<()> {
        self.require_group_admin(group_id)?;
        let reports = RecordIndex(group_id).list_records(&self.store, RecordKind::Report, None)?;
        if !reports
            .iter()
            .any(|stored| compute_report_id(stored) == report_id)
        {
            return Err(Error::NotFound(format!(
                "group {group_id} has no report {report_id}"
            )));
        }
        self.set_register(group_id, report_id, RecordValue::ReportClosure)
    }
}
