//! Records the calls to one state machine in a valid run. A case replays them with one input
//! replaced, so the input meets the state that expects it, and later steps meet its effects.

use std::{collections::BTreeMap, rc::Rc};

use rand_chacha::ChaCha8Rng;

use crate::{case::Case, fixture::create_rng};

/// Inputs of one length that agree in this many leading bytes count as the same kind of message.
const KIND_PREFIX_BYTES: usize = 5;

/// One case for each name, role of the receiver, length and prefix.
pub type DistinctCases = BTreeMap<(&'static str, bool, usize, Vec<u8>), Case>;
type Handler<M> = Box<dyn Fn(&mut M, &[u8], &mut ChaCha8Rng)>;
/// Turns a mutated input into the bytes that its sender would transmit.
type Encoder = Box<dyn Fn(&[u8]) -> Option<Vec<u8>>>;

pub struct Recorder<M> {
    pub machine: M,
    rng: ChaCha8Rng,
    transcript: Transcript<M>,
    /// Each has its case's name, the index of its step and a valid value.
    inputs: Vec<(&'static str, usize, Vec<u8>, Encoder)>,
}

struct Transcript<M> {
    seed: u64,
    create_machine: Box<dyn Fn(&mut ChaCha8Rng) -> M>,
    steps: Vec<(Vec<u8>, Handler<M>)>,
}

impl<M: 'static> Recorder<M> {
    pub fn new(seed: u64, create_machine: impl Fn(&mut ChaCha8Rng) -> M + 'static) -> Self {
        let mut rng = create_rng(seed);
        let machine = create_machine(&mut rng);
        let transcript =
            Transcript { seed, create_machine: Box::new(create_machine), steps: Vec::new() };
        Self { machine, rng, transcript, inputs: Vec::new() }
    }

    pub fn run_step<T>(&mut self, step: impl Fn(&mut M, &mut ChaCha8Rng) -> T + 'static) -> T {
        self.deliver_bytes(&[], move |machine, _, rng| step(machine, rng))
    }

    pub fn deliver_bytes<T>(
        &mut self,
        bytes: &[u8],
        handler: impl Fn(&mut M, &[u8], &mut ChaCha8Rng) -> T + 'static,
    ) -> T {
        let output = handler(&mut self.machine, bytes, &mut self.rng);
        let handler: Handler<M> =
            Box::new(move |machine, bytes, rng| drop(handler(machine, bytes, rng)));
        self.transcript.steps.push((bytes.to_vec(), handler));
        output
    }

    /// Adds a case whose input, after `encode_input`, replaces the bytes that were last delivered.
    pub fn add_case(
        &mut self,
        name: &'static str,
        valid_input: &[u8],
        encode_input: impl Fn(&[u8]) -> Option<Vec<u8>> + 'static,
    ) {
        let step_index = self.transcript.steps.len() - 1;
        self.inputs.push((name, step_index, valid_input.to_vec(), Box::new(encode_input)));
    }

    /// Machines that differ in `has_role` each get their own cases.
    pub fn collect_cases(self, has_role: bool, cases: &mut DistinctCases) {
        let transcript = Rc::new(self.transcript);
        for (name, step_index, input, encode_input) in self.inputs {
            let prefix = input.iter().copied().take(KIND_PREFIX_BYTES).collect();
            let (key, transcript) = ((name, has_role, input.len(), prefix), transcript.clone());
            cases.entry(key).or_insert(Case::new(name, input, move |bytes| {
                encode_input(bytes).map(|bytes| transcript.replay_steps(step_index, &bytes))
            }));
        }
    }
}

impl<M> Transcript<M> {
    fn replay_steps(&self, replaced_index: usize, replacement: &[u8]) {
        let mut rng = create_rng(self.seed);
        let mut machine = (self.create_machine)(&mut rng);
        for (index, (bytes, handler)) in self.steps.iter().enumerate() {
            handler(
                &mut machine,
                if index == replaced_index { replacement } else { bytes },
                &mut rng,
            );
        }
    }
}
