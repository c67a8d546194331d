//! The seeded fuzzer, which uses no coverage.

use std::{
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
};

use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::encoding::encode;

use crate::{case::Case, fixture::create_rng};

const BOUNDARY_VALUES: [u64; 8] = [0, 1, 9, 127, 255, u16::MAX as u64, u32::MAX as u64, u64::MAX];
/// Most fields of a long input are this close to one of its ends.
const STRUCTURED_BYTES: usize = 64;

/// Runs each case on its valid input, and then on `mutation_count` mutations of that.
pub fn run_mutations(cases: &[Case], seed: u64, mutation_count: usize) {
    let mut rng = create_rng(seed);
    for (index, Case { name, valid_input, run }) in cases.iter().enumerate() {
        assert!(run(valid_input), "case {name}-{index} refuses its valid input");
        for _ in 0..mutation_count {
            let mut input = valid_input.clone();
            (0..rng.random_range(1..=2)).for_each(|_| mutate_input(&mut input, &mut rng));
            let result = catch_unwind(AssertUnwindSafe(|| run(&input)));
            assert!(
                result.is_ok(),
                "case {name}-{index}, seed {seed}, input {}",
                hex::encode(input)
            );
        }
    }
}

pub fn mutate_input(input: &mut Vec<u8>, rng: &mut ChaCha8Rng) {
    let Some(last_index) = input.len().checked_sub(1) else { return };
    let offset = rng.random_range(0..=last_index);
    let indexes = [offset, offset % STRUCTURED_BYTES, last_index - offset % STRUCTURED_BYTES];
    let index = *indexes.choose(rng).unwrap();
    match rng.random_range(0..20) {
        5..=14 if let Some(range) = choose_number(input, rng) => {
            drop(input.splice(range, BOUNDARY_VALUES.choose(rng).unwrap().to_string().into_bytes()))
        }
        0 => input.truncate(index),
        1 => drop(input.remove(index)),
        2 => input.insert(index, input[offset]),
        3 | 4 => input[index] = 0,
        5..=9 => drop(input.splice(index..=index, encode(BOUNDARY_VALUES.choose(rng).unwrap()))),
        _ => input[index] ^= 1 << rng.random_range(0..8),
    }
}

/// Returns the range of one decimal number, if `input` is text.
fn choose_number(input: &[u8], rng: &mut ChaCha8Rng) -> Option<Range<usize>> {
    input.is_ascii().then_some(())?;
    let is_numeric = |index: usize| matches!(input.get(index), Some(b'0'..=b'9' | b'.'));
    let is_start = |&index: &usize| is_numeric(index) && (index == 0 || !is_numeric(index - 1));
    let start = (0..input.len()).filter(is_start).choose(rng)?;
    Some(start..(start..=input.len()).find(|&index| !is_numeric(index))?)
}
