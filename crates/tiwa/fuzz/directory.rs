//! Messages between directory nodes, entries, snapshots, deltas and the node's stored records.

use std::{sync::Arc, time::Duration};

use tiwa_crypto::{encoding::encode, hash::Digest, vss::MemberIndex};
use tiwa_protocol::{
    directory::*,
    placement::{ShardId, compute_target_configuration},
    time::MonotonicTime,
};

use crate::{
    case::{Case, decode_prefix},
    fixture::*,
    recorder::{DistinctCases, Recorder},
};

const RAISED_CELLS_PER_S: u32 = 200;

pub fn build_cases() -> Vec<Case> {
    let (mut cases, epochs, records) = record_nodes();
    let latest = epochs.last().unwrap();
    for base in [FIXTURE.genesis.clone(), epochs[0].clone()] {
        let (parts, client) = (latest.serve_view(&base.compute_view_base().into()), base.clone());
        cases.push(Case::from_value("view-parts", &parts, move |parts| {
            Some(client.apply_view(&parts).ok()??.get_configuration(ShardId(0)))
        }));
        let response = latest.serve_sync_request(base.create_sync_request());
        cases.push(Case::from_value("sync-response", &response, move |response| {
            let next = base.apply_sync_response(&response).ok()??;
            Some(compute_target_configuration(&next, ShardId(0), &[]))
        }));
    }
    cases.push(Case::new("checkpoint", latest.to_bytes(), |bytes| {
        Directory::from_bytes(bytes).ok()
    }));
    cases.push(Case::from_value("checkpoint-body", latest, Some));
    for index in [0, records.len() - 1] {
        let earlier = records[..index].to_vec();
        cases.push(Case::new("log-record", records[index].clone(), move |bytes| {
            create_node(GUARD_ID, &[&earlier[..], &[bytes.to_vec()]].concat())
        }));
    }
    let raised = raise_link_rate(latest);
    for entry in list_entries(latest) {
        let directory = match entry {
            // Only the rules of earlier builds accept it.
            Entry::Verdict(Verdict { finding: Finding::Utilization(..), .. }) => &FIXTURE.genesis,
            Entry::Verdict(Verdict {
                finding: Finding::LowDemand(_) | Finding::MissedTicks(_),
                ..
            }) => &raised,
            _ => latest.as_ref(),
        }
        .clone();
        cases.push(Case::from_value("entry", &entry, move |mut entry| {
            let _ = directory.validate_entry(&entry);
            sign_entry(&mut entry, &directory);
            directory.apply_entries(&[entry], 0).ok()?.apply_entries(&[], 0).ok()
        }));
    }
    cases
}

/// Returns an epoch whose link rate has been [`RAISED_CELLS_PER_S`] for long enough to fall.
fn raise_link_rate(directory: &Directory) -> Directory {
    let finding = Finding::HighDemand(RAISED_CELLS_PER_S);
    let mut entry = Entry::Verdict(Verdict { finding, attestations: Default::default() });
    sign_entry(&mut entry, directory);
    let mut raised = directory.apply_entries(&[entry], 0).unwrap();
    raised.skip_log_time(600_000);
    raised
}

fn create_node(peer_id: PeerId, records: &[Vec<u8>]) -> Option<DirectoryNode> {
    let config = NodeConfig {
        identity_key: FIXTURE.get_key(peer_id).clone(),
        address: create_address(),
        onion_key: FIXTURE.get_onion_key(peer_id).public_key(),
        credential: None,
        join_ticket: None,
        bootstrap_keys: Vec::new(),
    };
    let (genesis, rng) = (FIXTURE.genesis.clone(), &mut create_rng(peer_id.0.into()));
    DirectoryNode::new(config, genesis, records, START_TIME_MS, MonotonicTime::default(), rng).ok()
}

/// Runs all nodes for two epochs. Also returns the guard's epochs and stored records.
fn record_nodes() -> (Vec<Case>, Vec<Arc<Directory>>, Vec<Vec<u8>>) {
    let mut nodes: Vec<_> = iter_peer_ids()
        .map(|id| Recorder::new(0, move |_| create_node(id, &[]).unwrap()))
        .collect();
    let (mut epochs, mut records, mut now) = (Vec::new(), Vec::new(), MonotonicTime::default());
    while epochs.len() < 2 {
        now = now + Duration::from_millis(50);
        assert!(now.0.as_secs() < 60, "the nodes decide no epoch");
        for sender in iter_peer_ids() {
            let actions = nodes[sender.0 as usize].run_step(move |node, _| {
                node.handle_timeout(now);
                Vec::from_iter(std::iter::from_fn(|| node.poll_action()))
            });
            for action in actions {
                match action {
                    DirectoryAction::Send { peer, bytes } => {
                        let (receiver, _) = FIXTURE.genesis.find_peer(&peer).unwrap();
                        deliver_message(&mut nodes[receiver.0 as usize], sender, &bytes, now);
                    }
                    DirectoryAction::Persist { bytes, .. } if sender == GUARD_ID => {
                        records.push(bytes)
                    }
                    DirectoryAction::DirectoryUpdated(epoch) if sender == GUARD_ID => {
                        epochs.push(epoch)
                    }
                    _ => {}
                }
            }
        }
    }
    let mut cases = DistinctCases::new();
    for (peer_id, node) in iter_peer_ids().zip(nodes) {
        node.collect_cases(FIXTURE.genesis.get_authorities().contains(peer_id), &mut cases);
    }
    (cases.into_values().collect(), epochs, records)
}

fn deliver_message(
    node: &mut Recorder<DirectoryNode>,
    sender: PeerId,
    bytes: &[u8],
    now: MonotonicTime,
) {
    let key = FIXTURE.get_key(sender);
    node.deliver_bytes(bytes, move |node, bytes, _| {
        node.handle_message(key.verifying_key(), bytes, now)
    });
    let Envelope { epoch, epoch_hash, message } = Envelope::from_bytes(bytes).unwrap();
    for message in list_alternatives(message, sender) {
        node.add_case("message", &encode(&Envelope { epoch, epoch_hash, message }), move |bytes| {
            let mut envelope: Envelope = decode_prefix(bytes)?;
            if let Message::Consensus(ConsensusMessage::Votes(votes)) = &mut envelope.message {
                for vote in votes.iter_mut().filter(|vote| vote.voter == sender) {
                    vote.signature = vote.ballot.sign(FIXTURE.genesis.network_id(), key);
                }
            }
            Some(envelope.to_bytes())
        });
    }
}

/// Returns `message`, and with a proposal the messages that a run without faults lacks.
fn list_alternatives(message: Message, sender: PeerId) -> Vec<Message> {
    let Message::Consensus(ConsensusMessage::Proposal(proposal)) = &message else {
        return vec![message];
    };
    let (genesis, finding) = (&FIXTURE.genesis, Finding::Silent(PeerId(5)));
    let ballot =
        Ballot { epoch: 1, round: 0, kind: VoteKind::Prevote, epoch_hash: Some(Digest::default()) };
    let voters = genesis.get_authorities().members.keys();
    let signatures =
        voters.map(|&id| (id, ballot.sign(genesis.network_id(), FIXTURE.get_key(id)))).collect();
    vec![
        Message::Consensus(ConsensusMessage::Lock(
            proposal.block.clone(),
            Certificate { ballot, signatures },
        )),
        Message::Report(list_findings().into()),
        Message::RateVote(Finding::HighDemand(RAISED_CELLS_PER_S)),
        Message::Attest(vec![(
            finding,
            Attestation::sign(genesis, finding, FIXTURE.get_key(sender)),
        )]),
        Message::Suspects([(PeerId(5), [GroupId(0)].into())].into()),
        Message::SealDemand(genesis.get_configuration(ShardId(0)).id),
        message,
    ]
}

fn list_findings() -> [Finding; 8] {
    let configuration = FIXTURE.genesis.get_configuration(ShardId(0));
    let member = configuration.seats[0].peer_id;
    [
        Finding::Silent(member),
        Finding::Slow(member),
        Finding::Stalled(member),
        Finding::SealWithheld(member, configuration.id),
        Finding::Utilization(FIXTURE.genesis.link_rate(), Utilization::High),
        Finding::HighDemand(RAISED_CELLS_PER_S),
        Finding::LowDemand(0),
        Finding::MissedTicks(LinkRate::select_step(RAISED_CELLS_PER_S)),
    ]
}

/// The entries are valid after [`sign_entry`].
fn list_entries(directory: &Directory) -> Vec<Entry> {
    let target = compute_target_configuration(directory, ShardId(0), &[]);
    let proposal =
        ActivationProposal::new(&target, Vec::new(), Digest::default(), directory.epoch());
    let (group, identity_key) = (GroupId(0), FIXTURE.get_key(GUARD_ID).verifying_key());
    let mut entries = vec![
        FIXTURE.sign_announcement(directory, GUARD_ID),
        Entry::Activation(Activation { proposal, signatures: Default::default() }),
        Entry::Revocation(Revocation::sign(
            directory.network_id(),
            group,
            identity_key,
            FIXTURE.get_group_key(group),
        )),
        Entry::Designation(Designation::sign(
            directory,
            group,
            identity_key,
            false,
            FIXTURE.get_group_key(group),
        )),
        FIXTURE.sign_decision(ParameterChange::SetGroup(group, directory.groups()[0].clone())),
        FIXTURE.sign_decision(ParameterChange::SetLinkRate(LinkRate::default())),
        Entry::Silences(
            [(
                GUARD_ID,
                SilenceList::sign(directory, [PeerId(5)].into(), FIXTURE.get_key(GUARD_ID)),
            )]
            .into(),
        ),
    ];
    entries.extend(
        list_findings()
            .map(|finding| Entry::Verdict(Verdict { finding, attestations: Default::default() })),
    );
    entries
}

fn sign_entry(entry: &mut Entry, directory: &Directory) {
    let network_id = directory.network_id();
    match entry {
        Entry::Statement(statement) => {
            *statement = Statement::sign(directory, statement.kind, FIXTURE.get_key(GUARD_ID))
        }
        Entry::Activation(Activation { proposal, signatures }) => {
            let signed =
                proposal.seats.map(|(id, _)| proposal.sign(network_id, FIXTURE.get_key(id)));
            signatures.extend(MemberIndex::ALL.into_iter().zip(signed));
        }
        Entry::Verdict(Verdict { finding, attestations }) => {
            for &id in directory.get_authorities().members.keys() {
                attestations
                    .insert(id, Attestation::sign(directory, *finding, FIXTURE.get_key(id)));
            }
        }
        Entry::Silences(lists) => {
            let peer_ids = lists.values().next().map(|list| list.peer_ids.clone());
            for &id in directory.get_authorities().members.keys() {
                let peer_ids = peer_ids.clone().unwrap_or_default();
                lists.insert(id, SilenceList::sign(directory, peer_ids, FIXTURE.get_key(id)));
            }
        }
        Entry::GroupDecision(decision) => *entry = FIXTURE.sign_decision(decision.change.clone()),
        Entry::Designation(_) | Entry::StableAddresses(_) => {}
        Entry::Delegates(_) | Entry::CodeRevocation(_) => {}
        Entry::Rollback(_) | Entry::LostCheckpoint(_) => {}
        Entry::Revocation(revocation) => {
            let Revocation { group, identity_key, .. } = *revocation;
            *revocation =
                Revocation::sign(network_id, group, identity_key, FIXTURE.get_group_key(group));
        }
    }
}
