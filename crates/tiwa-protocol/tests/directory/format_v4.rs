//! A log under version 4 of the rules, which commit 0c7fafb wrote. Never regenerate the fixture.

use tiwa_crypto::{encoding::decode, hash::Digest};
use tiwa_protocol::{directory::*, placement::compute_target_configuration};

use crate::fixture::Fixture;

/// In that build's lists of skipped peers, it defers every join.
const ALL_NEWCOMERS: PeerId = PeerId(u32::MAX);

/// Eight peers join and a member leaves. Each of 6 shards defers the joins, 2 with 2 further skipped
/// peers, and then seats the newcomers.
#[test]
fn activations_that_defer_all_newcomers_derive_the_old_epoch_hashes() {
    let epochs: Vec<(Vec<Entry>, u64, Digest)> =
        decode(include_bytes!("fixtures/v4/epochs")).unwrap();
    let (mut directory, mut deferrals) = (Fixture::with_shard_count(32, 6, 1).genesis, Vec::new());
    for (entries, time_ms, expected_hash) in epochs {
        for entry in &entries {
            if let Entry::Activation(Activation { proposal, .. }) = entry
                && let [others @ .., ALL_NEWCOMERS] = &proposal.skipped[..]
            {
                let shard = proposal.configuration.shard;
                let seats = compute_target_configuration(&directory, shard, others).seats;
                let has_effect = seats.map(|it| (it.peer_id, it.incarnation)) != proposal.seats;
                deferrals.push((others.len(), has_effect));
            }
        }
        directory = directory.apply_entries(&entries, time_ms).unwrap();
        assert_eq!(directory.compute_epoch_hash(), expected_hash, "epoch {}", directory.epoch());
    }
    assert_eq!(deferrals, [(0, true), (0, true), (2, true), (0, true), (0, true), (2, false)]);
    assert_eq!((directory.epoch(), directory.has_rules_v5()), (22, false));
}
