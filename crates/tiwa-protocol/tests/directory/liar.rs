//! Rewrites an honest node's messages into those of a Byzantine peer.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{hash::Digest, signature::SigningKey};
use tiwa_protocol::directory::*;

/// Each receiver gets an independently modified copy, so votes and proposals equivocate.
pub fn falsify_envelope(
    envelope: &mut Envelope,
    directory: &Directory,
    key: &SigningKey,
    rng: &mut ChaCha8Rng,
) {
    let future_time_ms = u64::MAX - rng.random_range(0..1000);
    match &mut envelope.message {
        Message::Consensus(ConsensusMessage::Clock(reading)) => {
            *reading = ClockReading::sign(directory, future_time_ms, key);
        }
        Message::Consensus(ConsensusMessage::Votes(votes)) => {
            for vote in votes {
                match rng.random_range(0..5) {
                    0 => vote.ballot.epoch_hash = None,
                    1 => vote.ballot.epoch_hash = Some(Digest(rng.random())),
                    2 => vote.ballot.round = u32::MAX,
                    _ => {}
                }
                vote.signature = vote.ballot.sign(directory.network_id(), key);
            }
        }
        Message::Consensus(ConsensusMessage::Proposal(Proposal { block, prevotes, .. })) => {
            match rng.random_range(0..5) {
                0 => block.entries.clear(),
                1 => block.entries.extend(block.entries.first().cloned()),
                2 => drop(block.clock_readings.pop_last()),
                _ => *prevotes = None,
            }
        }
        Message::ClockReply(_, report) => {
            let times_ms = [0, report.wall_time_ms, future_time_ms];
            let biased_times_ms =
                [-9_000, 9_000].map(|bias_ms| report.network_time_ms?.checked_add_signed(bias_ms));
            report.network_time_ms = match rng.random_range(0..3) {
                0 => None,
                1 => Some(times_ms[rng.random_range(0..3)]),
                _ => biased_times_ms[rng.random_range(0..2)],
            };
            report.min_time_ms = times_ms[rng.random_range(0..3)];
        }
        Message::Chunk(chunk) => {
            let index = rng.random_range(0..chunk.bytes.len());
            chunk.bytes[index] ^= 1;
        }
        Message::Status | Message::CatchUpReply(..) => {
            envelope.epoch = if rng.random() { u64::MAX } else { 0 };
        }
        _ => {}
    }
}
