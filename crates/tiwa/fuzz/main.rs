//! Fuzzes every decoder, and the handler behind it. `docs/fuzzing.md` describes the targets.
//!
//! A fuzzer's input is the index of a case in 2 bytes, and then the bytes for that case.

#![cfg_attr(fuzzing, no_main, allow(dead_code))]

mod case;
mod crypto;
mod directory;
mod files;
mod fixture;
mod lab;
mod links;
mod mutation;
mod overlay;
mod page;
mod peer_input;
mod recorder;
mod shards;
mod state;
mod text;
mod tokens;
mod vault;

use case::Case;

const TARGETS: [&str; 12] = [
    "crypto",
    "directory",
    "files",
    "lab",
    "links",
    "overlay",
    "page",
    "shards",
    "state",
    "text",
    "tokens",
    "vault",
];

fn build_cases(target: &str) -> Vec<Case> {
    match target {
        "crypto" => crypto::build_cases(),
        "directory" => directory::build_cases(),
        "files" => files::build_cases(),
        "lab" => lab::build_cases(),
        "links" => links::build_cases(),
        "overlay" => overlay::build_cases(),
        "page" => page::build_cases(),
        "shards" => shards::build_cases(),
        "state" => state::build_cases(),
        "text" => text::build_cases(),
        "tokens" => tokens::build_cases(),
        "vault" => vault::build_cases(),
        _ => panic!("the target {target:?} is not one of {TARGETS:?}"),
    }
}

/// Runs random mutations without coverage, where libFuzzer is unavailable.
fn main() {
    for target in TARGETS {
        mutation::run_mutations(&build_cases(target), rand::random(), 200);
    }
}

#[cfg(fuzzing)]
mod guided {
    use std::{env, fs, path::Path};

    use super::{Case, build_cases, fixture::create_rng, mutation::mutate_input};

    thread_local! {
        static CASES: Vec<Case> = build_cases(&env::var("TIWA_FUZZ_TARGET").unwrap_or_default());
    }

    fn write_valid_inputs(cases: &[Case]) {
        let Ok(corpus_directory) = env::var("TIWA_FUZZ_CORPUS") else { return };
        for (index, case) in (0u16..).zip(cases) {
            let path = Path::new(&corpus_directory).join(format!("{}-{index}", case.name));
            fs::write(path, [&index.to_le_bytes()[..], &case.valid_input].concat()).unwrap();
        }
    }

    // Most of libFuzzer's own mutations shift the later fields, so that the value does not decode.
    libfuzzer_sys::fuzz_mutator!(|buffer: &mut [u8], size: usize, max_size: usize, seed: u32| {
        if seed % 3 == 0 || size.min(max_size) <= 2 {
            return libfuzzer_sys::fuzzer_mutate(buffer, size, max_size);
        }
        let mut input = buffer[2..size].to_vec();
        mutate_input(&mut input, &mut create_rng(seed.into()));
        input.truncate(max_size - 2);
        buffer[2..][..input.len()].copy_from_slice(&input);
        2 + input.len()
    });

    libfuzzer_sys::fuzz_target!(init: CASES.with(|cases| write_valid_inputs(cases)), |input| {
        if let Some((index, bytes)) = input.split_first_chunk() {
            let index = usize::from(u16::from_le_bytes(*index));
            CASES.with(|cases| (cases[index % cases.len()].run)(bytes));
        }
    });
}

#[test]
fn targets_accept_valid_inputs_and_survive_mutated_ones() {
    for target in TARGETS {
        let cases = build_cases(target);
        mutation::run_mutations(&cases, 1, 160_usize.div_ceil(cases.len()));
    }
}

#[test]
#[should_panic(expected = "case planted")]
fn mutations_find_a_planted_trust_in_a_length_prefix() {
    let case = Case::new("planted", [3, 1, 2, 3], |bytes| {
        let (&length, body) = bytes.split_first()?;
        Some(body[..length.into()].to_vec())
    });
    mutation::run_mutations(&[case], 1, 20);
}
