//! Decides what the manifest says of a record, from the members' reports.
//!
//! A client has no manifest, and the owner signs neither the new commitments nor the fact that a
//! commit was carried. Any 5 members include an honest one, so 5 equal reports are true.

use std::collections::BTreeMap;

use tiwa_crypto::vss::{MemberIndex, THRESHOLD};

use super::{CarriedRecord, Part, Version};

#[derive(Default)]
pub(super) struct CarriedTally {
    /// Each member's first report.
    reports: BTreeMap<MemberIndex, CarriedRecord>,
    pub agreed: Option<CarriedRecord>,
    /// Parts of the surviving version that are not yet verified, at most one for each request.
    pub parts: Vec<(MemberIndex, Part)>,
}

impl CarriedTally {
    pub fn add_report(&mut self, member_index: MemberIndex, record: CarriedRecord) {
        self.reports.entry(member_index).or_insert_with(|| record.clone());
        if self.reports.values().filter(|&report| *report == record).count() >= THRESHOLD {
            self.agreed = Some(record);
        }
    }

    pub fn has_report(&self, member_index: MemberIndex) -> bool {
        self.reports.contains_key(&member_index)
    }

    pub fn get_agreed_version(&self) -> Option<Version> {
        Some(self.agreed.as_ref()?.surviving.as_ref()?.commit.proposal.version())
    }

    /// Iterates over the members whose report contradicts the agreed one.
    pub fn iter_dissenters(&self) -> impl Iterator<Item = MemberIndex> {
        let is_false = |report| self.agreed.as_ref().is_some_and(|agreed| agreed != report);
        self.reports.iter().filter(move |&(_, report)| is_false(report)).map(|(&index, _)| index)
    }
}
