//! An exhaustive model check of the shares of one version, from a handoff until the next one.
//!
//! All 9 members hold the previous shares, and up to 2 miss the new ones. A failed or departed member
//! loses both. The erasure after 10 minutes, and after a member's removal, is not modelled.

use stateright::{Model, Property};
use tiwa_crypto::vss::{SHARE_COUNT, THRESHOLD};
use tiwa_protocol::placement::QUORUM;

use super::{CheckedModel, assert_properties, assert_violation};

const HAS_FIVE_DEALERS: &str = "the next merge finds 5 dealers of one sharing";

#[derive(Clone, Copy, Debug, PartialEq)]
enum FallbackDefect {
    NoFallback,
    EraseAfterSevenReports,
}

#[derive(Clone, Copy, Debug)]
struct FallbackModel {
    failure_count: usize,
    defect: Option<FallbackDefect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    has_previous_share: bool,
    has_new_share: bool,
    /// A report stays with its recipients when the member fails.
    has_reported: bool,
    has_failed: bool,
}

fn count_members(members: &[Member], predicate: fn(&Member) -> bool) -> usize {
    members.iter().filter(|member| predicate(member)).count()
}

impl Model for FallbackModel {
    /// The sorted members.
    type State = Vec<Member>;
    /// A member's index and its next state.
    type Action = (usize, Member);

    fn init_states(&self) -> Vec<Self::State> {
        let build_members = |missed_count| {
            let build_member = |index| Member {
                has_previous_share: true,
                has_new_share: index >= missed_count,
                has_reported: false,
                has_failed: false,
            };
            (0..SHARE_COUNT).map(build_member).collect()
        };
        (0..=SHARE_COUNT - QUORUM).map(build_members).collect()
    }

    fn actions(&self, members: &Self::State, actions: &mut Vec<Self::Action>) {
        let min_report_count = match self.defect {
            Some(FallbackDefect::EraseAfterSevenReports) => QUORUM,
            _ => SHARE_COUNT,
        };
        for (index, &member) in members.iter().enumerate() {
            if member.has_new_share {
                actions.push((index, Member { has_reported: true, ..member }));
            }
            if count_members(members, |it| it.has_reported) >= min_report_count {
                actions.push((index, Member { has_previous_share: false, ..member }));
            }
            if count_members(members, |it| it.has_failed) < self.failure_count {
                let (has_previous_share, has_new_share) = (false, false);
                let failed =
                    Member { has_previous_share, has_new_share, has_failed: true, ..member };
                actions.push((index, failed));
            }
        }
    }

    fn next_state(&self, previous: &Self::State, action: Self::Action) -> Option<Self::State> {
        let (mut members, (index, next)) = (previous.clone(), action);
        members[index] = next;
        members.sort_unstable();
        (members != *previous).then_some(members)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(HAS_FIVE_DEALERS, |model, members| {
                count_members(members, |it| it.has_new_share) >= THRESHOLD
                    || (model.defect != Some(FallbackDefect::NoFallback)
                        && count_members(members, |it| it.has_previous_share) >= THRESHOLD)
            }),
            Property::<Self>::sometimes("every previous share is erased", |_, members| {
                count_members(members, |it| it.has_previous_share) == 0
            }),
        ]
    }
}

impl CheckedModel for FallbackModel {}

#[test]
fn handoff_with_7_signers_tolerates_4_failures() {
    assert_properties(FallbackModel { failure_count: 4, defect: None });
    assert_violation(FallbackModel { failure_count: 5, defect: None }, HAS_FIVE_DEALERS);
}

#[test]
fn each_planted_fallback_defect_loses_the_version_after_3_failures() {
    for defect in [FallbackDefect::NoFallback, FallbackDefect::EraseAfterSevenReports] {
        assert_violation(
            FallbackModel { failure_count: 3, defect: Some(defect) },
            HAS_FIVE_DEALERS,
        );
    }
}
