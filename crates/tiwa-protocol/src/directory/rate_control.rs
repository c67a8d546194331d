//! The verdicts that change the link rate, and the ceiling that missed ticks put on it.

use super::{
    Directory, Finding, LinkRate, Utilization,
    extension::{ExtensionRow, TableId},
    parameters::Parameters,
    validation::Change,
};

/// The rate falls only when it has been unchanged for this long.
const MIN_HOLD_MS: u64 = 20_000;
const V4_MIN_HOLD_MS: u64 = 60_000;
/// A lowered ceiling falls no further for this long, in which the relays observe the new rate.
const CEILING_HOLD_MS: u64 = 3_000;
/// After that it rises by one step in this time, which lets the relays observe each step.
const CEILING_STEP_MS: u64 = 5_000;
/// Missed ticks lower the rate to the highest step that has at most this share of it.
const MISSED_TICKS_PERCENT: u32 = 80;
/// The load of saturated links was unknown, so their rate doubled, and rose by at least this much.
const MIN_SATURATION_INCREASE: u32 = 150;

impl Directory {
    /// Returns the highest rate that the network sustains. It is the groups' maximum, unless most
    /// relays have recently missed ticks.
    pub fn get_link_rate_ceiling(&self) -> LinkRate {
        let [min_rate, max_rate] = self.get_link_rate_range();
        let Some(&ExtensionRow::LinkRateCeiling { link_rate, lowered_ms }) =
            self.extensions.get_row(TableId::LinkRateCeiling, 0)
        else {
            return max_rate;
        };
        let step_count =
            self.log_time_ms().saturating_sub(lowered_ms + CEILING_HOLD_MS) / CEILING_STEP_MS;
        let higher_steps =
            LinkRate::iter_steps().filter(|step| step.cells_per_s() > link_rate.cells_per_s());
        let ceiling = std::iter::once(link_rate).chain(higher_steps).nth(step_count as usize);
        ceiling.unwrap_or(max_rate).raise_to(min_rate).limit_to(max_rate)
    }

    /// Returns the effect of a verdict on a `finding` about the link rate, if it has one.
    pub(super) fn evaluate_rate_finding(&self, finding: Finding) -> Option<Change> {
        let Parameters { link_rate: current, min_link_rate, link_rate_changed_ms, .. } =
            *self.get_parameters();
        let hold_ms = if self.has_rules_v5() { MIN_HOLD_MS } else { V4_MIN_HOLD_MS };
        let is_held = self.log_time_ms() < link_rate_changed_ms + hold_ms;
        let link_rate = match finding {
            Finding::Utilization(link_rate, utilization) => {
                let is_allowed =
                    !(self.has_rules_v5() || is_held && utilization == Utilization::Low);
                select_v4_step(link_rate, utilization)
                    .filter(|_| is_allowed && link_rate == current)?
            }
            _ if !self.has_rules_v5() => return None,
            Finding::HighDemand(cells_per_s) => {
                current.raise_to(LinkRate::select_step(cells_per_s))
            }
            Finding::LowDemand(cells_per_s) if !is_held => {
                current.limit_to(LinkRate::select_step(cells_per_s))
            }
            Finding::MissedTicks(link_rate) if link_rate == current && !self.is_ceiling_held() => {
                let limit = current.cells_per_s() * MISSED_TICKS_PERCENT / 100;
                LinkRate::iter_steps().rfind(|step| step.cells_per_s() <= limit)?
            }
            _ => return None,
        };
        let link_rate = link_rate.raise_to(min_link_rate).limit_to(self.get_link_rate_ceiling());
        let parameters = Parameters {
            link_rate,
            link_rate_changed_ms: self.log_time_ms(),
            ..self.get_parameters().clone()
        };
        match finding {
            Finding::Utilization(..) => {
                (link_rate != current).then_some(Change::Parameters(parameters))
            }
            _ if link_rate.cells_per_s() == current.cells_per_s() => None,
            Finding::MissedTicks(_) => Some(Change::LinkRateCeiling(parameters)),
            _ => Some(Change::Parameters(parameters)),
        }
    }

    fn is_ceiling_held(&self) -> bool {
        matches!(
            self.extensions.get_row(TableId::LinkRateCeiling, 0),
            Some(&ExtensionRow::LinkRateCeiling { lowered_ms, .. }) if self.log_time_ms() < lowered_ms + CEILING_HOLD_MS
        )
    }

    /// Applies `parameters`, and makes their rate the ceiling.
    pub(super) fn lower_link_rate_ceiling(&mut self, parameters: Parameters) {
        let (link_rate, lowered_ms) = (parameters.link_rate, self.log_time_ms());
        let row = ExtensionRow::LinkRateCeiling { link_rate, lowered_ms };
        self.insert_extension_row(TableId::LinkRateCeiling, 0, row);
        self.parameters.insert(0, parameters, self.header.number);
    }
}

/// Returns the step that `utilization` called for before version 5 of the rules. An authority may
/// hold a lock on a block with such a verdict.
fn select_v4_step(link_rate: LinkRate, utilization: Utilization) -> Option<LinkRate> {
    let cells_per_s = link_rate.cells_per_s();
    let step = match utilization {
        Utilization::Low => {
            return LinkRate::iter_steps().rfind(|step| step.cells_per_s() < cells_per_s);
        }
        Utilization::High => LinkRate::select_step(cells_per_s + 1),
        Utilization::Saturated => {
            LinkRate::select_step(cells_per_s + cells_per_s.max(MIN_SATURATION_INCREASE))
        }
    };
    (step.cells_per_s() > cells_per_s).then_some(step)
}
