//! Telling the office who has used a card, through its inbox.
//!
//! A member repeats its report until the office confirms it. An admin also reports the users of a card
//! that it sees used too often, because a modified client would not report itself.

use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::community::{
    CommunityState, CredentialStatus, MAX_CARD_USES, MemberAttestation, Record,
};
use shardfeed_core::crypto::{EncryptionKey, compute_hash};
use shardfeed_core::{Hash, SeededRng, UserId};

use super::register::{self, RegisteredCard};
use crate::app::Action;
use crate::engine::community::CommunityAction;
use crate::{App, Event, Result};

/// The batch id in 4 big-endian bytes and the sealed [`UseReport`] follow.
const REPORT_TAG: u8 = 0x90;
/// The hash of the report's nonce follows.
const RECEIPT_TAG: u8 = 0x91;
const DAY_MS: u64 = 86_400_000;
/// The office records at most this many users of one card beyond its limit.
const MAX_EXCESS_USES: usize = MAX_CARD_USES as usize / 2;

/// The binding in the attestation authenticates the user, so a report needs no signature.
#[derive(Serialize, Deserialize)]
pub(super) struct UseReport {
    pub(super) user_id: UserId,
    pub(super) attestation: MemberAttestation,
    /// Asks for a receipt in the user's inbox.
    pub(super) nonce: Option<Hash>,
}

/// Encodes the receipt that only who opened the report with `nonce` can make.
pub(super) fn encode_receipt(nonce: &Hash) -> Vec<u8> {
    let hash = compute_hash("shardfeed v1 card receipt", &[&nonce.0]);
    [&[RECEIPT_TAG][..], &hash.0].concat()
}

impl App {
    /// Seals `report` to the batch of its card. The repetitions of one day are one envelope, so they do not
    /// fill the inbox. The next day's is new, and gets a new receipt.
    pub(super) fn send_use_report(
        &mut self,
        state: &CommunityState,
        report: &UseReport,
    ) -> Result<()> {
        let (community_id, terms) = (state.community_id, report.attestation.credential.terms);
        let batch_id = terms.card_id.batch_id;
        let nonce = report.nonce.unwrap_or_else(|| Hash(self.rng.random()));
        let day = (self.wall_clock_ms / DAY_MS).to_be_bytes();
        let seed = compute_hash("shardfeed v1 card report seed", &[&nonce.0, &day]);
        let rng = &mut SeededRng::from_seed(seed.0);
        let sealed = state.batches.get(&batch_id).and_then(|batch| {
            let key = EncryptionKey(batch.report_key.0);
            (key.seal(&community_id.0, &encode_value(report), rng)).ok()
        });
        let Some(sealed) = sealed else {
            return Ok(());
        };
        let envelope = [&[REPORT_TAG][..], &batch_id.to_be_bytes(), &sealed].concat();
        if community_id == self.get_user_id() {
            return self.open_use_report(&envelope);
        }
        self.send_inbox_message(community_id, envelope)
    }

    /// Handles `sealed`, an envelope in this user's inbox, if it is a report or a receipt.
    pub(in crate::app) fn open_community_envelope(&mut self, sealed: &[u8]) -> Result<()> {
        match sealed.first() {
            Some(&REPORT_TAG) => self.open_use_report(sealed),
            Some(&RECEIPT_TAG) => self.receive_use_receipt(sealed),
            _ => Ok(()),
        }
    }

    /// Opens the reports about `batch_id` that arrived before its secret.
    pub(in crate::app) fn open_stored_reports(&mut self, batch_id: u32) -> Result<()> {
        let prefix = [&[REPORT_TAG][..], &batch_id.to_be_bytes()].concat();
        for (_, sealed) in self.store.list_envelopes(&self.get_user_id())? {
            if sealed.starts_with(&prefix) {
                self.open_use_report(&sealed)?;
            }
        }
        Ok(())
    }

    fn open_use_report(&mut self, envelope: &[u8]) -> Result<()> {
        let community_id = self.get_user_id();
        let Some((batch_id, sealed)) = envelope[1..].split_first_chunk() else {
            return Ok(());
        };
        let report = (self.read_batch_secret(u32::from_be_bytes(*batch_id))?)
            .and_then(|secret| (secret.derive_report_key().open(&community_id.0, sealed)).ok())
            .and_then(|plaintext| decode_value::<UseReport>(&plaintext).ok());
        let Some(report) = report.filter(|report| report.attestation.is_bound_to(&report.user_id))
        else {
            return Ok(());
        };
        let state = self.get_community_state(community_id)?;
        let status = state.verify_credential(&report.attestation.credential, &report.user_id);
        if matches!(
            status,
            CredentialStatus::Invalid | CredentialStatus::UnknownBatch
        ) || !self.is_device_linked()
            || !self.record_card_use(&state, &report)?
        {
            return Ok(());
        }
        match report.nonce {
            Some(nonce) => self.send_inbox_message(report.user_id, encode_receipt(&nonce)),
            None => Ok(()),
        }
    }

    /// Adds a verified use to the register, and publishes the holders of a card that it takes over its
    /// limit. Returns whether the register has the use.
    fn record_card_use(&mut self, state: &CommunityState, report: &UseReport) -> Result<bool> {
        let credential = &report.attestation.credential;
        let (card_id, use_limit) = (credential.terms.card_id, credential.terms.use_limit);
        let uses = register::list_uses(&self.store, card_id)?;
        if uses.iter().any(|(user_id, _)| *user_id == report.user_id) {
            return Ok(true);
        }
        if uses.len() >= use_limit as usize + MAX_EXCESS_USES {
            return Ok(false);
        }
        if uses.len() >= use_limit as usize
            && !state.holders.contains_key(&card_id)
            && !state.is_card_withdrawn(card_id)
        {
            let tags = (uses.iter().take(use_limit as usize))
                .map(|(user_id, credential)| credential.compute_holder_tag(user_id));
            let holders = tags.collect();
            self.publish_records(vec![Record::Holders { card_id, holders }])?;
        }
        let card = RegisteredCard {
            village_id: credential.terms.village_id,
            name: report.attestation.name.clone(),
            member_number: None,
            use_limit,
        };
        card.insert_if_absent(&mut self.store, card_id)?;
        register::insert_use(
            &mut self.store,
            report.user_id,
            uses.len(),
            credential.clone(),
        )?;
        let member = CommunityAction::ShareMember(report.user_id, credential.clone().into());
        self.push_action(Action::Community(member));
        self.push_action(Action::Emit(Event::Community));
        Ok(true)
    }
}
