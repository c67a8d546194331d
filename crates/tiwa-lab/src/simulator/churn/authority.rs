//! Stands in for the authorities: detects silence, demands seals and applies entries.

use std::{sync::Arc, time::Duration};

use tiwa_crypto::onion::OnionPublicKey;
use tiwa_protocol::{
    directory::{
        Attestation, Entry, Finding, PeerId, PeerStatus, Statement, StatementKind, Verdict,
    },
    placement::ConfigurationId,
};

use super::{
    adversary::Misbehavior,
    cluster::{Cluster, Event, build_address},
};

const SILENCE_TIMEOUT: Duration = Duration::from_secs(6);
const IDLE_EPOCH_INTERVAL_MS: u64 = 3000;

impl Cluster {
    pub fn advance_directory(&mut self) {
        let (now, first_epoch) = (self.scheduler.now(), self.directory.epoch());
        for entry in std::mem::take(&mut self.pending_entries) {
            if self.apply_entries(std::slice::from_ref(&entry))
                && let Entry::Activation(activation) = entry
            {
                let ConfigurationId { shard, number } = activation.proposal.configuration;
                let (_, sealed_at) = self.seals[&ConfigurationId { shard, number: number - 1 }];
                self.metrics.handoff_count += 1;
                self.metrics.max_seal_duration =
                    self.metrics.max_seal_duration.max(now.duration_since(sealed_at));
            }
        }
        for peer_id in self.list_peer_ids() {
            self.update_peer_status(peer_id);
        }
        if self.get_unix_time_ms() >= self.directory.time_ms() + IDLE_EPOCH_INTERVAL_MS {
            self.apply_entries(&[]);
        }
        if self.directory.epoch() > first_epoch {
            for peer_id in self.list_peer_ids() {
                self.transmit_event(Event::Directory(peer_id));
            }
        }
    }

    pub fn demand_seal(&mut self, member: PeerId, configuration: ConfigurationId) {
        let peer = self.get_peer(member);
        if peer.misbehavior == Some(Misbehavior::WithholdSeals) {
            self.pending_entries
                .push(self.build_verdict(Finding::SealWithheld(member, configuration)));
        } else if peer.is_reachable() {
            let summary = self.call_host(member, |host, store, now, rng| {
                host.handle_seal_demand(store, configuration, now, rng)
            });
            let is_valid =
                summary.flatten().is_none_or(|summary| summary.verify(&self.directory).is_ok());
            self.check_expectation(is_valid, "seal summaries verify");
        }
    }

    pub fn submit_departure(&mut self, peer_id: PeerId) {
        let peer = &mut self.peers[peer_id.0 as usize];
        peer.is_departing = true;
        let statement = Statement::sign(&self.directory, StatementKind::Leave, &peer.identity_key);
        self.pending_entries.push(Entry::Statement(statement));
    }

    fn get_unix_time_ms(&self) -> u64 {
        (self.scheduler.now().0 + self.clock_offset).as_millis() as u64
    }

    fn apply_statement(&mut self, peer_id: PeerId, kind: StatementKind) -> bool {
        let statement =
            Statement::sign(&self.directory, kind, &self.peers[peer_id.0 as usize].identity_key);
        self.apply_entries(&[Entry::Statement(statement)])
    }

    fn update_peer_status(&mut self, peer_id: PeerId) {
        let now = self.scheduler.now();
        let status =
            self.directory.get_peer(peer_id).map_or(PeerStatus::Removed, |peer| peer.status);
        let peer = self.get_peer(peer_id);
        if !peer.is_reachable() {
            if status == PeerStatus::Active && now >= peer.reachable_at + SILENCE_TIMEOUT {
                self.apply_entries(&[self.build_verdict(Finding::Silent(peer_id))]);
            }
            return;
        }
        peer.reachable_at = now;
        if peer.incarnation.is_none() || (status == PeerStatus::Removed && !peer.is_departing) {
            let kind = StatementKind::Announce {
                onion_key: OnionPublicKey([9; 32]),
                address: build_address(peer_id.0 as u16),
                credential: peer.credential,
            };
            if self.apply_statement(peer_id, kind) {
                self.get_peer(peer_id).incarnation =
                    self.directory.get_peer(peer_id).map(|peer| peer.incarnation);
            }
        } else if status == PeerStatus::Silent {
            self.apply_statement(peer_id, StatementKind::Resume);
        }
    }

    pub fn build_verdict(&self, finding: Finding) -> Entry {
        let authorities = self
            .list_peer_ids()
            .into_iter()
            .filter(|&id| self.directory.get_authorities().contains(id));
        let attest = |id: PeerId| {
            (
                id,
                Attestation::sign(
                    &self.directory,
                    finding,
                    &self.peers[id.0 as usize].identity_key,
                ),
            )
        };
        Entry::Verdict(Verdict { finding, attestations: authorities.map(attest).collect() })
    }

    fn apply_entries(&mut self, entries: &[Entry]) -> bool {
        let next = self.directory.apply_entries(entries, self.get_unix_time_ms());
        next.map(|next| self.directory = Arc::new(next)).is_ok()
    }
}
