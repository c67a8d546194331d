use std::net::{IpAddr, SocketAddr};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{encoding::encode, keys::RecordId, onion::OnionPublicKey};

use super::{
    churn_model::{ChurnModel, Generators},
    *,
};
use crate::{
    directory::{extension::TableId, *},
    placement::{ShardId, compute_shard, get_shard},
};

impl ChurnModel<ChaCha8Rng> {
    pub(crate) fn new(peer_count: usize, shard_count: u32, seed: u64) -> Self {
        let generate_onion_key = |rng: &mut ChaCha8Rng| OnionPublicKey(rng.random());
        let generators = Generators { generate_address, generate_onion_key };
        Self::start(peer_count, shard_count, generators, ChaCha8Rng::seed_from_u64(seed))
    }
}

/// A tenth of the addresses are IPv6, and a fifth have a random port.
fn generate_address(_: PeerId, rng: &mut ChaCha8Rng) -> SocketAddr {
    let ip_address = match rng.random_bool(0.1) {
        true => IpAddr::from(rng.random::<[u8; 16]>()),
        false => IpAddr::from(rng.random::<[u8; 4]>()),
    };
    SocketAddr::new(ip_address, if rng.random_bool(0.2) { rng.random() } else { 7400 })
}

/// Passes `parts` through their encoding.
pub fn receive_parts(download: &mut ViewDownload, parts: &[ViewPart]) {
    for bytes in parts.iter().map(encode) {
        assert_eq!(download.add_part(&bytes).unwrap(), ViewPart::is_encoding_last(&bytes));
    }
}

pub fn sync_view(server: &Directory, client: &Directory) -> Directory {
    let mut download = ViewDownload::default();
    receive_parts(&mut download, &server.serve_view(&client.compute_view_base().into()));
    client.apply_view(download.iter_parts()).unwrap().unwrap_or_else(|| client.clone())
}

#[track_caller]
pub fn assert_same_view(client: &Directory, server: &Directory) {
    assert!(client.is_compact());
    assert_eq!(client.epoch(), server.epoch());
    let expected = server.iter_peers().map(|(peer_id, peer)| (peer_id, peer.project_for_client()));
    assert!(client.iter_peers().map(|(peer_id, peer)| (peer_id, peer.clone())).eq(expected));
    let describe_committee = |directory: &Directory, shard| {
        let configuration = directory.get_configuration(ShardId(shard));
        (configuration.id, configuration.seats.map(|seat| (seat.peer_id, seat.identity_key)))
    };
    for (shard, _) in server.shards.iter() {
        assert_eq!(describe_committee(client, shard), describe_committee(server, shard));
    }
}

fn count_exceptions(directory: &Directory) -> usize {
    let tables = [TableId::SkipMasks, TableId::CommitteeExceptions];
    tables.into_iter().flat_map(|table_id| directory.extensions.iter_rows(table_id)).count()
}

#[test]
fn packed_tables_are_sent_in_the_order_of_their_progress() {
    assert!(PACKED_TABLES.is_sorted());
}

#[test]
fn compact_genesis_has_the_committees_of_the_full_one() {
    let genesis = ChurnModel::new(40, 64, 1).genesis;
    assert_same_view(&genesis.verify_compact().unwrap(), &genesis.verify().unwrap());
}

#[test]
fn clients_of_every_age_get_every_committee_under_churn_skips_restarts_and_a_mass_silence() {
    for (peer_count, seed) in [(14, 1), (40, 2), (300, 3)] {
        let mut model = ChurnModel::new(peer_count, 48, seed);
        model.skip_probability = 0.3;
        let mut clients =
            vec![model.genesis.verify_compact().unwrap(), model.genesis.verify().unwrap()];
        let (mut pushed_client, mut max_exception_count) =
            (sync_view(&model.directory, &clients[0]), 0);
        for time_s in 0..240 {
            let previous = model.directory.clone();
            if time_s == 60 {
                model
                    .draw_active_peers(peer_count / 5)
                    .into_iter()
                    .for_each(|id| model.silence_peer(id));
            } else if time_s % 25 == 0 {
                let peer_id = model.draw_active_peers(1)[0];
                model.announce_peer(peer_id, None);
            }
            model.run_second(600.0 / peer_count as f64);
            let server = &model.directory;
            pushed_client =
                pushed_client.apply_view(&server.serve_view_since(&previous)).unwrap().unwrap();
            assert_same_view(&pushed_client, server);
            max_exception_count = max_exception_count.max(count_exceptions(server));
            if time_s % 20 == 0 {
                clients.extend([
                    Directory::from_bytes(&pushed_client.to_bytes()).unwrap(),
                    server.clone(),
                ]);
            }
        }
        assert!(max_exception_count > 10);
        clients
            .iter()
            .for_each(|it| assert_same_view(&sync_view(&model.directory, it), &model.directory));
    }
}

#[test]
fn committee_of_low_ranks_is_listed_and_a_settled_network_has_no_exception() {
    let mut model = ChurnModel::new(100, 32, 4);
    (0..40).for_each(|_| model.run_second(10.0));
    (0..150).for_each(|_| model.advance_epoch(1000));
    assert_eq!(count_exceptions(&model.directory), 0);
    let previous = model.directory.clone();
    model.advance_epoch(1000);
    let row = *model.directory.shards.get(1).unwrap();
    model.directory.set_shard(ShardId(0), row);
    model.certify_changes(&previous);
    assert_eq!(model.directory.get_exception(ShardId(0)).len(), 9);
    assert_same_view(&sync_view(&model.directory, &previous), &model.directory);
}

#[test]
fn mass_repair_adds_under_a_byte_a_shard_to_a_snapshot() {
    const SHARD_COUNT: u32 = 4000;
    let mut model = ChurnModel::new(300, SHARD_COUNT, 13);
    let (genesis, mut max_count) = (model.genesis.verify_compact().unwrap(), 0);
    let count_bytes =
        |server: &Directory| encode(&server.serve_view(&ViewRequest::default())).len();
    let max_bytes = count_bytes(&model.directory) + SHARD_COUNT as usize;
    for peer_id in model.draw_active_peers(60) {
        model.add_statement(peer_id, StatementKind::Leave);
    }
    for _ in 0..8 {
        model.advance_epoch(2000);
        assert!(count_bytes(&model.directory) < max_bytes);
        max_count = max_count.max(count_exceptions(&model.directory));
        assert_same_view(&sync_view(&model.directory, &genesis), &model.directory);
    }
    assert!(max_count > SHARD_COUNT as usize / 2);
}

#[test]
fn omitted_tables_reach_no_client_and_stay_certified() {
    let mut model = ChurnModel::new(20, 16, 14);
    (0..20).for_each(|_| model.run_second(40.0));
    let server = &model.directory;
    let count_rows = |it: &Directory| it.extensions.iter_rows(TableId::JoinBuckets).count();
    let clients = [sync_view(server, &model.genesis.verify().unwrap()), server.copy_compact()];
    assert!(count_rows(server) > 0 && clients.iter().all(|client| count_rows(client) == 0));
    assert!(clients.iter().all(|client| client.hash_public_tables() == server.get_public_hash()));
    let mut forged = server.clone();
    forged.remove_omitted_rows();
    assert_ne!(forged.hash_public_tables(), server.get_public_hash());
}

#[test]
fn pushed_updates_are_verified_together_across_changes_of_the_authorities() {
    let mut model = ChurnModel::new(30, 32, 5);
    let (client, mut download) =
        (sync_view(&model.directory, &model.genesis.verify().unwrap()), ViewDownload::default());
    for time_s in 0..150 {
        let previous = model.directory.clone();
        if time_s % 15 == 0 {
            model.silence_peer(*previous.get_authorities().members.keys().next().unwrap());
        }
        model.run_second(0.0);
        receive_parts(&mut download, &model.directory.serve_view_since(&previous));
    }
    assert!(model.directory.signers.generation > 7);
    assert_same_view(&client.apply_view(download.iter_parts()).unwrap().unwrap(), &model.directory);
    assert!(client.apply_view(download.iter_parts().skip(30)).is_err());
}

#[test]
fn update_that_is_interrupted_after_every_third_part_resumes_at_later_epochs() {
    let mut model = ChurnModel::new(900, 45_000, 6);
    let (client, mut download) = (model.genesis.verify_compact().unwrap(), ViewDownload::default());
    let whole_parts = model.directory.serve_view(&client.compute_view_base().into());
    assert!(whole_parts.len() > 6);
    while !download.is_complete() {
        (0..8).for_each(|_| model.run_second(0.5));
        let parts =
            model.directory.serve_view(&download.create_request(client.compute_view_base()));
        receive_parts(&mut download, &parts[..parts.len().min(3)]);
        assert!(download.byte_count() < encode(&whole_parts).len() * 5 / 4);
    }
    assert_same_view(&client.apply_view(download.iter_parts()).unwrap().unwrap(), &model.directory);
}

#[test]
fn proofs_of_authority_sets_resume_after_every_part() {
    let mut model = ChurnModel::new(40, 4, 12);
    let (client, mut download) = (model.genesis.verify_compact().unwrap(), ViewDownload::default());
    let replace_authority = |model: &mut ChurnModel<_>| {
        let &peer_id = model.directory.get_authorities().members.keys().next().unwrap();
        model.silence_peer(peer_id);
        model.add_successor(peer_id);
        model.advance_epoch(1000);
        model.directory.skip_log_time(3_600_000);
        (0..3).for_each(|_| model.advance_epoch(20_000));
    };
    while model.directory.serve_view(&ViewRequest::default()).len() < 3 {
        assert!(model.directory.epoch() < 4000, "the proofs fill no 2 parts");
        replace_authority(&mut model);
    }
    let whole_bytes = encode(&model.directory.serve_view(&ViewRequest::default())).len();
    while !download.is_complete() {
        replace_authority(&mut model);
        let request = download.create_request(client.compute_view_base());
        receive_parts(&mut download, &model.directory.serve_view(&request)[..1]);
        assert!(download.byte_count() < whole_bytes * 5 / 4);
    }
    assert_same_view(&client.apply_view(download.iter_parts()).unwrap().unwrap(), &model.directory);
    assert!(client.apply_view(download.iter_parts().skip(1)).is_err());
}

#[test]
fn modified_update_is_rejected_or_gives_the_same_view() {
    let mut model = ChurnModel::new(20, 16, 7);
    let client = sync_view(&model.directory, &model.genesis.verify_compact().unwrap());
    model.skip_probability = 0.5;
    (0..20).for_each(|_| model.run_second(40.0));
    assert!(count_exceptions(&model.directory) > 0);
    let [part] = &model.directory.serve_view(&client.compute_view_base().into())[..] else {
        panic!("a small update has one part")
    };
    let (bytes, mut mismatch_count) = (encode(part), 0);
    for index in 0..bytes.len() {
        let (mut modified, mut download) = (bytes.clone(), ViewDownload::default());
        modified[index] ^= 1 << model.rng.random_range(0..8);
        match download.add_part(&modified).map(|_| client.apply_view(download.iter_parts())) {
            Ok(Ok(Some(synced))) => assert_same_view(&synced, &model.directory),
            Ok(Err(SyncError::StateMismatch(_))) => mismatch_count += 1,
            _ => {}
        }
    }
    assert!(mismatch_count > 200);
}

#[test]
fn log_before_rules_version_5_updates_a_compact_genesis() {
    let mut model = ChurnModel::new(20, 16, 8);
    let (client, genesis) =
        (model.genesis.verify_compact().unwrap(), model.genesis.verify().unwrap());
    model.directory = genesis;
    model.advance_epoch(1000);
    let client = sync_view(&model.directory, &client);
    assert!(!client.is_compact());
    assert_eq!(client.get_configuration(ShardId(3)), model.directory.get_configuration(ShardId(3)));
    model.announce_peer(PeerId(0), None);
    model.advance_epoch(1000);
    assert_same_view(&sync_view(&model.directory, &client), &model.directory);
}

#[test]
fn record_stays_in_the_parent_until_its_shard_has_split() {
    let mut model = ChurnModel::new(40, 16, 9);
    let previous = model.directory.clone();
    model.advance_epoch(1000);
    let (directory, split_shards) = (&mut model.directory, [2, 3, 11]);
    let parameters =
        parameters::Parameters { shard_count: 32, ..directory.get_parameters().clone() };
    directory.parameters.insert(0, parameters, directory.header.number);
    for shard in split_shards {
        let row = state::ShardRow { number: 1, ..*directory.shards.get(shard).unwrap() };
        [shard, shard + 16].into_iter().for_each(|child| directory.set_shard(ShardId(child), row));
    }
    model.certify_changes(&previous);
    let client = sync_view(&model.directory, &model.genesis.verify_compact().unwrap());
    assert_same_view(&client, &model.directory);
    for _ in 0..500 {
        let record_id = RecordId::from_bytes(model.rng.random());
        let is_split = split_shards.contains(&compute_shard(16, &record_id).0);
        let expected = compute_shard(if is_split { 32 } else { 16 }, &record_id);
        assert_eq!([&client, &model.directory].map(|it| get_shard(it, &record_id)), [expected; 2]);
    }
}

#[test]
fn client_sees_rolled_back_shards_until_their_handoffs_and_then_no_longer_downloads_them() {
    let mut model = ChurnModel::new(20, 64, 10);
    let (genesis, previous) = (model.genesis.verify_compact().unwrap(), model.directory.clone());
    model.advance_epoch(1000);
    let (key, outage) = previous.iter_outage_rows().next().unwrap();
    model.directory.insert_rollback(key, outage.clone());
    model.certify_changes(&previous);
    for shard in (0..64).map(ShardId) {
        assert!(sync_view(&model.directory, &genesis).is_rolled_back(shard));
        let previous = model.directory.clone();
        model.advance_epoch(1000);
        let row = state::ShardRow { number: 1, ..*previous.shards.get(shard.0).unwrap() };
        model.directory.set_shard(shard, row);
        model.certify_changes(&previous);
        assert!(!sync_view(&model.directory, &genesis).is_rolled_back(shard));
    }
    assert_eq!(model.directory.extensions.iter_rows(TableId::RolledBackShards).count(), 0);
}

#[test]
fn update_without_an_end_is_refused() {
    let model = ChurnModel::new(20, 10_000, 11);
    let part = encode(&model.directory.serve_view(&ViewRequest::default())[0]);
    let mut download = ViewDownload::default();
    let result = (0..1000).try_for_each(|_| download.add_part(&part).map(drop));
    assert_eq!(result, Err(ViewPartError::TooLarge));
    assert!(!download.is_complete() && download.byte_count() < 17 << 20);
}
