//! Prints the CPU time and the bytes of one epoch at 4,000 peers, with nothing shared between nodes.

use std::{hint::black_box, time::Instant};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{encoding::encode, hash::Digest, signature::SigningKey, vss::MemberIndex};

use super::{super::flood_tree::FloodTree, found_network};
use crate::{
    directory::{
        Activation, ActivationProposal, Directory, Entry, PeerId, Scope, SilenceList,
        signature_cache::SignatureCache, sync::Update,
    },
    overlay::Topology,
    placement::{QUORUM, ShardId, compute_target_configuration},
};

/// The shortest of several runs excludes the time that other processes take.
#[expect(clippy::disallowed_methods, reason = "the duration is only printed")]
fn print_shortest_duration<T>(label: &str, mut operation: impl FnMut() -> T) {
    let durations = (0..15).map(|_| {
        let started_at = Instant::now();
        black_box(operation());
        started_at.elapsed()
    });
    println!("  {label}: {:.2?}", durations.min().unwrap());
}

fn sign_activations(directory: &Directory, keys: &[SigningKey], count: u32) -> Vec<Entry> {
    let activations = (0..count).map(|index| {
        let shard = ShardId(index * (directory.shard_count() / count));
        let target = compute_target_configuration(directory, shard, &[]);
        let proposal =
            ActivationProposal::new(&target, Vec::new(), Digest::default(), directory.epoch());
        let signatures = MemberIndex::ALL[..QUORUM].iter().map(|&index| {
            let key = &keys[target.get_seat(index).peer_id.0 as usize];
            (index, proposal.sign(directory.network_id(), key))
        });
        Entry::Activation(Activation { signatures: signatures.collect(), proposal })
    });
    activations.collect()
}

#[test]
#[ignore = "prints measurements"]
fn measure_epoch_cost() {
    let (founded, [keys, _]) = found_network(4000, &mut ChaCha8Rng::seed_from_u64(1));
    let derive_epoch = |directory: &Directory, entries: &[Entry], cache: &mut SignatureCache| {
        let mut next = directory.derive_epoch(entries, directory.time_ms() + 300, cache).unwrap();
        next.certify_epoch(|id| &keys[id.0 as usize]);
        next
    };
    // In a network that has run for an hour, every chunk of shards has activation records.
    let entries = sign_activations(&founded, &keys, founded.shard_count() / 8);
    let directory = derive_epoch(&founded, &entries, &mut SignatureCache::default());
    let lists = directory.get_authorities().members.keys().map(|&id| {
        (id, SilenceList::sign(&directory, [PeerId(3000)].into(), &keys[id.0 as usize]))
    });
    let blocks = [
        ("Empty", Vec::new()),
        ("One silence", vec![Entry::Silences(lists.collect())]),
        ("40 activations", sign_activations(&directory, &keys, 40)),
        ("700 activations", sign_activations(&directory, &keys, 700)),
    ];
    for (label, entries) in blocks {
        let cache = &mut SignatureCache::default();
        let next = derive_epoch(&directory, &entries, cache);
        let bytes = encode(&next.create_update(directory.epoch(), Scope::Peer).unwrap());
        println!(
            "{label}: a block of {} bytes, an update of {}",
            encode(&entries).len(),
            bytes.len()
        );
        let validate_entries = |cache: &mut SignatureCache| {
            let epoch = directory.begin_epoch(0);
            assert!(entries.iter().all(|entry| epoch.compute_change(entry, cache).is_ok()));
        };
        print_shortest_duration("first validation", || validate_entries(&mut Default::default()));
        print_shortest_duration("repeated validation", || validate_entries(cache));
        print_shortest_duration("derivation", || derive_epoch(&directory, &entries, cache));
        print_shortest_duration("a follower's verification and record", || {
            let next =
                directory.apply_update(&Update::from_bytes(&bytes).unwrap(), Scope::Peer).unwrap();
            next.get_candidates();
            encode(&next.create_update(directory.epoch(), Scope::Peer))
        });
    }
    println!("After a change of the peers");
    let relay_id = directory.iter_relays().next().unwrap().0;
    for (label, peer_id) in [("guard", PeerId(100)), ("leaf", PeerId(3000)), ("relay", relay_id)] {
        print_shortest_duration(&format!("a {label}'s tree and links"), || {
            let tree = FloodTree::default().compute_successor(&directory, Some(peer_id));
            (tree, Topology::new(&directory).list_links(&directory, peer_id))
        });
    }
    println!("A snapshot of {} bytes", directory.to_bytes().len());
    print_shortest_duration("encoding", || directory.to_bytes());
}
