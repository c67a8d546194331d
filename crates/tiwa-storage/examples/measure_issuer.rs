//! Measures how many vouchers one issuer exchanges a second, with its ledger on a real disk.
//!
//! Usage: `measure_issuer BATCH_SIZE THREAD_COUNT`. `TMPDIR` selects the disk.

use std::{sync::Mutex, thread, time::Instant};

use tiwa_crypto::{keys::RecordId, onion::OnionPublicKey, secret::Secret, signature::SigningKey};
use tiwa_protocol::{directory::*, token::*};
use tiwa_storage::DiskLedger;

const TOKEN_COUNT: u32 = 8_000;

/// Returns a directory whose only issuer has `keys`, and an invitation to it.
fn found_network(keys: &IssuerKeys) -> (Directory, Invitation) {
    let address = "192.0.2.1:7400".parse().unwrap();
    let network = generate_local_network(&[address; 12], LinkRate::default(), &mut rand::rng());
    let genesis = network.genesis.verify().unwrap();
    let identity_key = PeerKeys::from_seed(&network.peer_seeds[11]).identity_key;
    let kind =
        StatementKind::Announce { onion_key: OnionPublicKey([9; 32]), address, credential: None };
    let change = ParameterChange::SetIssuers(vec![keys.to_info(identity_key.verifying_key())]);
    let mut decision = GroupDecision::new(&genesis, change);
    let group_keys: Vec<_> = network.group_seeds.iter().map(SigningKey::from_secret).collect();
    for (group, key) in (0..).map(GroupId).zip(&group_keys) {
        decision.add_signature(genesis.network_id(), group, key);
    }
    let announcement = Entry::Statement(Statement::sign(&genesis, kind, &identity_key));
    let directory = genesis.apply_entries(&[announcement, Entry::GroupDecision(decision)], 1);
    let invitation =
        Invitation::sign(genesis.network_id(), GroupId(0), TOKEN_COUNT, 0, &group_keys[0]);
    (directory.unwrap(), invitation)
}

fn main() {
    let parse_argument = |index| std::env::args().nth(index).unwrap().parse::<usize>().unwrap();
    let (batch_size, thread_count) = (parse_argument(1), parse_argument(2));
    let keys = IssuerKeys::generate(&mut rand::rng());
    let (directory, invitation) = found_network(&keys);
    let (issuer, ledger_directory) = (&directory.issuers()[0], tempfile::tempdir().unwrap());
    let mut ledger = DiskLedger::open(ledger_directory.path()).unwrap();

    let (mut wallet, mut requests) = (Wallet::default(), Vec::new());
    wallet.add_invitation(&invitation, &Secret::generate(&mut rand::rng()));
    while let Some(withdrawal) = wallet.plan_withdrawal(&directory) {
        let pending = withdrawal.build_request(issuer).unwrap();
        let results = keys.charge_requests(&mut ledger, &directory, vec![pending.request.clone()]);
        let batch = results.unwrap().remove(0).and_then(Grant::sign_messages).unwrap();
        wallet.complete_withdrawal(&withdrawal, &pending.unblind_batch(&batch).unwrap());
        for _ in &batch.blinded_signatures {
            let record_id = RecordId::from_bytes(rand::random());
            wallet.reserve_voucher(&directory, record_id, &[]);
            let voucher = wallet.find_reservation(&directory, &record_id, &[]).unwrap();
            let pending = voucher.build_request(issuer, directory.network_id(), &record_id);
            requests.push(pending.unwrap().request);
        }
    }

    let (sender, grants) = std::sync::mpsc::sync_channel::<Grant>(thread_count);
    let (grants, started_at) = (Mutex::new(grants), Instant::now());
    let receive_grant = || grants.lock().unwrap().recv().ok();
    thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while let Some(grant) = receive_grant() {
                    assert_eq!(grant.sign_messages().unwrap().blinded_signatures.len(), 1);
                }
            });
        }
        for batch in requests.chunks(batch_size) {
            let results = keys.charge_requests(&mut ledger, &directory, batch.to_vec()).unwrap();
            results.into_iter().for_each(|result| sender.send(result.unwrap()).unwrap());
        }
        drop(sender);
    });
    println!(
        "{:.0} exchanges a second",
        requests.len() as f64 / started_at.elapsed().as_secs_f64()
    );
}
