//! Stands in for the authorities: detects silence, demands seals and applies entries.

use std::{sync::Arc, time::Duration};

use tiwa_crypto::onion::OnionPublicKey;
use tiwa_protocol::{
    directory::{
        Attestation, Entry, Finding, PeerId, PeerStatus, SEAL_DEMAND_REPORTER_COUNT,
        SEAL_VERDICT_REPORTER_COUNT, Statement, StatementKind, Verdict, count_seal_reporters,
    },
    placement::{ConfigurationId, ShardId},
};

use super::cluster::{Cluster, Event, build_address};

const SILENCE_TIMEOUT: Duration = Duration::from_secs(6);
const IDLE_EPOCH_INTERVAL_MS: u64 = 3000;
const SEAL_DEMAND_TIMEOUT: Duration = Duration::from_secs(10);

impl Cluster {
    pub fn advance_directory(&mut self) {
        let (now, first_epoch) = (self.scheduler.now(), self.directory.epoch());
        self.advance_seal_demands();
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
            for shard in (0..self.directory.shard_count()).map(ShardId) {
                let configuration = self.directory.get_configuration(shard);
                self.configurations.insert(configuration.id, configuration);
            }
            for peer_id in self.list_peer_ids() {
                self.transmit_event(Event::Directory(peer_id));
            }
        }
    }

    /// A faulty peer reports no seal but those in `false_reports`.
    fn advance_seal_demands(&mut self) {
        let (now, mut reports) = (self.scheduler.now(), self.false_reports.clone());
        for (peer_id, peer) in (0..).map(PeerId).zip(&self.peers) {
            let host =
                peer.host.iter().filter(|_| peer.is_reachable() && peer.misbehavior.is_none());
            for &seal in host.flat_map(|host| host.get_missing_seals()) {
                reports.entry(seal).or_default().insert(peer_id);
            }
        }
        let earlier_demands = std::mem::take(&mut self.seal_demands);
        for (seal @ (member, configuration), reporters) in reports {
            let reporter_count = count_seal_reporters(&self.directory, configuration, &reporters);
            if reporter_count < SEAL_DEMAND_REPORTER_COUNT || !self.get_peer(member).is_reachable()
            {
                continue;
            }
            self.call_host(member, |host, store, now, rng| {
                host.handle_seal_demand(store, configuration, now, rng)
            });
            if reporter_count >= SEAL_VERDICT_REPORTER_COUNT {
                let timeout_at =
                    earlier_demands.get(&seal).map_or(now + SEAL_DEMAND_TIMEOUT, |&at| at);
                self.seal_demands.insert(seal, timeout_at);
                if now >= timeout_at {
                    self.pending_entries
                        .push(self.build_verdict(Finding::SealWithheld(member, configuration)));
                }
            }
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
        let is_full = peer.store.is_full;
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
        } else if self.reports_full_stores && is_full != self.directory.is_store_full(peer_id) {
            self.apply_statement(peer_id, StatementKind::SetStoreFull(is_full));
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
