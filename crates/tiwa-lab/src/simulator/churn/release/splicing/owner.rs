//! The faulty party as a client: spliced versions, partial writes, equivocation and reads.

use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use tiwa_crypto::{
    encoding::encode, keys::RecordKeys, onion::CircuitBinding, record::Plaintext, secret::Secret,
    signature::SigningKey, vss::MemberIndex,
};
use tiwa_protocol::{
    directory::PeerId,
    placement::{Configuration, ConfigurationId, ShardId, get_shard},
    register::{
        Body, CarriedVersion, Commit, EncodedVersion, IncomingRequest, Proposal, ReadKind,
        ReadRequest, Reply, ReplyBody, Request, StoreRequest, Version,
    },
    release::ReleaseDraft,
};

use crate::simulator::{
    SeededRng, churn::cluster::Cluster, scenario::choose_value, workload::SimulatedRecord,
};

/// One, 2 and 3 stripes.
const CONTENT_BYTES: [usize; 6] = [16, 16, 16, 65_537, 65_537, 131_073];
/// Half of the donors are among this many latest versions, whose sharings are probably current.
const RECENT_VERSION_COUNT: usize = 16;

/// What the versions of one equivocating write have in common.
struct WritePlan {
    keys: RecordKeys,
    configuration: ConfigurationId,
    version: Version,
    replaces: Option<Version>,
    draft: Option<ReleaseDraft>,
}

impl Cluster {
    pub(super) fn send_faulty_write(&mut self) {
        let (configuration, probabilities) =
            (self.choose_configuration(), self.releases.party.probabilities);
        let mut plan = self.plan_write(configuration.id);
        let mut commits = vec![self.build_commit(&plan)];
        if self.rng.random_bool(probabilities.equivocation) {
            if self.rng.random_bool(0.3) {
                plan.draft = self.generate_faulty_draft(&plan.keys);
            }
            commits.push(self.build_commit(&plan));
        }
        let is_partial = self.rng.random_bool(probabilities.partial_write);
        let [complete_probability, member_probability, stripe_probability, commit_probability] =
            [[0.0, 0.15, 0.5], [0.5, 1.0, 1.0], [0.5, 1.0, 1.0], [0.0, 0.5, 1.0]]
                .map(|values| if is_partial { choose_value(&values, &mut self.rng) } else { 1.0 });
        let stripe_limit = self.rng.random_range(1..=3);
        for member_index in MemberIndex::ALL {
            let is_complete = self.rng.random_bool(complete_probability);
            if !is_complete && !self.rng.random_bool(member_probability) {
                continue;
            }
            let is_commit = is_complete || self.rng.random_bool(commit_probability);
            let commit = commits.choose(&mut self.rng).expect("there is a commit");
            for stripe_index in 0..commit.proposal.stripe_count().max(1) {
                let is_sent = is_complete
                    || (stripe_index < stripe_limit && self.rng.random_bool(stripe_probability));
                if !is_sent {
                    continue;
                }
                let knowledge = &self.releases.party.knowledge;
                let part = knowledge.build_part(
                    &commit.proposal,
                    member_index,
                    stripe_index,
                    &mut self.rng,
                );
                let request = if is_commit {
                    Request::Commit(StoreRequest { authorization: commit.clone(), part })
                } else {
                    let authorization = commit.proposal.clone().sign_proposal(&plan.keys.owner_key);
                    Request::Store(StoreRequest { authorization, part })
                };
                self.call_member(&configuration, member_index, |_| request);
            }
        }
    }

    /// Commits a new record of 2 MiB on `holders` only, and returns its keys.
    pub(super) fn commit_large_record(
        &mut self,
        configuration: &Configuration,
        holders: &[PeerId],
    ) -> RecordKeys {
        let keys = SimulatedRecord::generate(&self.directory, &mut self.rng).keys;
        let plaintext = Plaintext { name: String::new(), content: vec![0; 2 << 20] };
        let counter = Version::start_generation(configuration.id.number).counter + 1;
        let (content, version) = (Some((&plaintext, None)), Version { counter, random: 0 });
        let encoded = EncodedVersion::deal_with_release(
            &keys,
            content,
            version,
            None,
            configuration.id,
            &mut self.rng,
        )
        .expect("the content has at most 2 MiB");
        let commit = encoded.proposal.clone().sign_commit(&keys.owner_key);
        for member_index in holders.iter().filter_map(|&id| configuration.find_member_index(id)) {
            for part in (0..).map_while(|stripe_index| encoded.get_part(stripe_index, member_index))
            {
                let request = StoreRequest { authorization: commit.clone(), part: Some(part) };
                self.call_member(configuration, member_index, |_| Request::Commit(request));
            }
        }
        keys
    }

    /// Replays a known commit to every member, and requests its part with a key of the party.
    pub(super) fn send_faulty_read(&mut self) {
        let (party, rng) = (&self.releases.party, &mut self.rng);
        let Some(known) = party.knowledge.versions.choose(rng).cloned() else { return };
        let read_keys =
            party.owner_keys.values().map(|keys| (ReadKind::Read, keys.read_key.clone()));
        let collection_keys = (party.releases.iter())
            .map(|(_, grant)| (ReadKind::Collect, SigningKey::from_secret(&grant.collection_seed)));
        let Some((kind, key)) = read_keys.chain(collection_keys).choose(rng) else { return };
        let record_id = known.commit.proposal.record_id();
        let version = Some(known.commit.proposal.version()).filter(|_| rng.random());
        let configuration =
            self.directory.get_configuration(get_shard(&self.directory, &record_id));
        for member_index in MemberIndex::ALL {
            let replay = StoreRequest { authorization: known.commit.clone(), part: None };
            self.call_member(&configuration, member_index, |_| Request::Commit(replay));
            let request = ReadRequest {
                record_id,
                configuration_number: configuration.id.number,
                version,
                stripe_index: Some(0),
                read_number: 0,
            };
            self.call_member(&configuration, member_index, |binding| {
                request.sign_as(kind, &key, binding)
            });
        }
    }

    /// Signs a new version for `configuration`, and sends it to no member.
    pub(super) fn forge_commit(&mut self, configuration: ConfigurationId) -> Commit {
        let plan = self.plan_write(configuration);
        self.build_commit(&plan)
    }

    fn plan_write(&mut self, configuration: ConfigurationId) -> WritePlan {
        let keys = self.choose_owner_keys(configuration.shard);
        let known = self.releases.party.knowledge.versions.iter();
        let replaces = known
            .map(|known| &known.commit.proposal)
            .filter(|proposal| proposal.header.owner_key == keys.owner_key.verifying_key())
            .map(Proposal::version)
            .max();
        let counter =
            replaces.unwrap_or(Version::start_generation(configuration.number)).counter + 1;
        let (version, replaces) = match replaces {
            Some(highest) if self.rng.random_bool(0.25) => (highest, None),
            _ => (Version { counter, random: self.rng.random() }, replaces),
        };
        WritePlan {
            draft: self.generate_faulty_draft(&keys),
            keys,
            configuration,
            version,
            replaces,
        }
    }

    fn choose_owner_keys(&mut self, shard: ShardId) -> RecordKeys {
        let owner_keys = &mut self.releases.party.owner_keys;
        let is_in_shard =
            |keys: &RecordKeys| get_shard(&self.directory, &keys.record_id()) == shard;
        let existing = owner_keys.values().filter(|keys| is_in_shard(keys)).choose(&mut self.rng);
        if let Some(keys) = existing.filter(|_| self.rng.random_bool(0.4)) {
            return keys.clone();
        }
        loop {
            let keys = SimulatedRecord::generate(&self.directory, &mut self.rng).keys;
            if is_in_shard(&keys) {
                return owner_keys.entry(keys.record_id()).or_insert(keys).clone();
            }
        }
    }

    /// Returns a release that is due now or soon, or none.
    fn generate_faulty_draft(&mut self, keys: &RecordKeys) -> Option<ReleaseDraft> {
        let delay_ms = choose_value(&[None, Some(0), Some(0), Some(15_000)], &mut self.rng)?;
        let (draft, grant) = self.generate_draft(keys, self.get_true_time_ms() + delay_ms);
        self.releases.party.releases.push((draft.clone(), grant));
        Some(draft)
    }

    fn build_commit(&mut self, plan: &WritePlan) -> Commit {
        let (party, rng) = (&mut self.releases.party, &mut self.rng);
        let mut content = vec![0; choose_value(&CONTENT_BYTES, rng)];
        rng.fill(&mut content[..16]);
        let plaintext = Plaintext { name: String::new(), content };
        let is_deletion = plan.draft.is_none() && rng.random_bool(0.3);
        let content = (!is_deletion).then_some((&plaintext, plan.draft.as_ref()));
        let WritePlan { ref keys, configuration, version, replaces, .. } = *plan;
        let encoded =
            EncodedVersion::deal_with_release(keys, content, version, replaces, configuration, rng)
                .expect("the content is under 2 MiB");
        let mut proposal = encoded.proposal.clone();
        for member_index in MemberIndex::ALL {
            for part in (0..).map_while(|stripe_index| encoded.get_part(stripe_index, member_index))
            {
                party.knowledge.insert_part(&proposal, member_index, part);
            }
        }
        if rng.random_bool(party.probabilities.version_splice) {
            let donor_count = choose_value(&[RECENT_VERSION_COUNT, usize::MAX], rng);
            if let Some(donor) = party.knowledge.versions.iter().rev().take(donor_count).choose(rng)
            {
                splice_proposal(&mut proposal, &donor.to_proposal(), rng);
            }
        }
        let coefficient_commitments = proposal.coefficient_commitments;
        let commit = proposal.sign_commit(&keys.owner_key);
        party
            .knowledge
            .insert_version(CarriedVersion { commit: commit.clone(), coefficient_commitments });
        commit
    }

    fn call_member(
        &mut self,
        configuration: &Configuration,
        member_index: MemberIndex,
        build_request: impl FnOnce(&CircuitBinding) -> Request,
    ) {
        let binding = CircuitBinding(Secret::generate(&mut self.rng));
        let requests = [IncomingRequest { message: encode(&build_request(&binding)), binding }];
        let peer_id = configuration.get_seat(member_index).peer_id;
        let replies = self
            .call_host(peer_id, |host, store, now, _| host.handle_requests(store, &requests, now));
        for reply in replies.into_iter().flatten() {
            if let Reply::Served { body, .. } | Reply::Sealed { body, .. } = reply
                && let ReplyBody::State { part: Some(part), .. }
                | ReplyBody::CarriedState { part: Some(part), .. }
                | ReplyBody::Fired { part: Some(part), .. } = *body
            {
                self.releases.party.knowledge.insert_disclosed_share(member_index, &part.share);
            }
        }
    }
}

/// Copies a random subset of the fields of `donor`.
fn splice_proposal(proposal: &mut Proposal, donor: &Proposal, rng: &mut SeededRng) {
    fn copy_field<T>(field: &mut T, value: T, probability: f64, rng: &mut SeededRng) {
        if rng.random_bool(probability) {
            *field = value;
        }
    }
    let Proposal { header, configuration, coefficient_commitments } = proposal;
    copy_field(configuration, donor.configuration, 0.05, rng);
    copy_field(&mut header.read_key, donor.header.read_key, 0.2, rng);
    copy_field(&mut header.version, donor.header.version, 0.3, rng);
    copy_field(&mut header.replaces, donor.header.replaces, 0.1, rng);
    if let Some((donor_pieces, donor_commitments)) = donor.get_commitments()
        && let Body::Content { pieces, secret_commitment }
        | Body::ContentWithRelease { pieces, secret_commitment, .. } = &mut header.body
    {
        let probability = choose_value(&[0.0, 0.5, 1.0, 1.0], rng);
        copy_field(secret_commitment, donor_commitments.0[0], probability, rng);
        copy_field(coefficient_commitments, donor.coefficient_commitments, probability, rng);
        copy_field(pieces, donor_pieces, 0.5, rng);
    }
    if let Some(donor) = donor.policy()
        && let Body::ContentWithRelease { policy, .. } = &mut header.body
    {
        copy_field(&mut policy.envelope_hash, donor.envelope_hash, 0.5, rng);
        copy_field(&mut policy.collection_key, donor.collection_key, 0.2, rng);
        copy_field(&mut policy.first_deadline_ms, donor.first_deadline_ms, 0.1, rng);
    }
}
