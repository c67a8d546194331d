//! Wallets, invitations and issuers.

mod known_issues;

use std::{collections::BTreeMap, sync::LazyLock};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{
    blind_rsa::BlindedValue,
    encoding::{decode, encode},
    keys::RecordId,
    onion::OnionPublicKey,
    secret::Secret,
    signature::SigningKey,
};
use tiwa_protocol::{directory::*, token::*};

use crate::committee::Committee;

/// The first storage peers.
const ISSUER_PEER_INDEXES: [usize; 2] = [3, 4];
static KEYS: LazyLock<[IssuerKeys; 2]> = LazyLock::new(|| {
    let generate_keys = |seed| IssuerKeys::generate(&mut ChaCha8Rng::seed_from_u64(seed));
    [1, 2].map(|seed| decode(&encode(&generate_keys(seed))).unwrap())
});

/// Two running issuers, of which the directory initially names the first.
pub struct Issuers {
    pub directory: Directory,
    network: LocalNetwork,
    ledgers: [BTreeMap<CounterKey, u32>; 2],
    rng: ChaCha8Rng,
}

fn build_record_id(byte: u8) -> RecordId {
    RecordId::from_bytes([byte; 32])
}

impl Issuers {
    pub fn new() -> Self {
        let Committee { network, rng, .. } = Committee::new();
        let genesis = network.genesis.verify().unwrap();
        let announcements = ISSUER_PEER_INDEXES.map(|index| {
            let address = network.genesis.genesis.peers[index].address;
            let onion_key = OnionPublicKey([9; 32]);
            let kind = StatementKind::Announce { onion_key, address, credential: None };
            let key = PeerKeys::from_seed(&network.peer_seeds[index]).identity_key;
            Entry::Statement(Statement::sign(&genesis, kind, &key))
        });
        let directory = genesis.apply_entries(&announcements, 1).unwrap();
        let mut issuers = Self { directory, network, ledgers: Default::default(), rng };
        issuers.name_issuers(&[0]);
        issuers
    }

    fn get_info(&self, index: usize) -> IssuerInfo {
        let peer = &self.network.genesis.genesis.peers[ISSUER_PEER_INDEXES[index]];
        KEYS[index].to_info(peer.identity_key)
    }

    pub fn name_issuers(&mut self, indexes: &[usize]) {
        let issuers = indexes.iter().map(|&index| self.get_info(index)).collect();
        let mut decision =
            GroupDecision::new(&self.directory, ParameterChange::SetIssuers(issuers));
        for (group, seed) in (0..).map(GroupId).zip(&self.network.group_seeds) {
            decision.add_signature(
                self.directory.network_id(),
                group,
                &SigningKey::from_secret(seed),
            );
        }
        self.directory =
            self.directory.apply_entries(&[Entry::GroupDecision(decision)], 1).unwrap();
    }

    fn apply_statement(&mut self, index: usize, kind: StatementKind) -> Result<(), EntryError> {
        let seed = &self.network.peer_seeds[ISSUER_PEER_INDEXES[index]];
        let statement =
            Statement::sign(&self.directory, kind, &PeerKeys::from_seed(seed).identity_key);
        let entry = Entry::Statement(statement);
        self.directory.validate_entry(&entry)?;
        self.directory = self.directory.apply_entries(&[entry], self.directory.time_ms()).unwrap();
        Ok(())
    }

    fn sign_invitation(&self, quota: u32, signer_index: usize) -> Invitation {
        let key = SigningKey::from_secret(&self.network.group_seeds[signer_index]);
        Invitation::sign(self.directory.network_id(), GroupId(0), quota, 7, &key)
    }

    /// Wallets with equal `quota` share an invitation.
    fn create_wallet(&mut self, quota: u32) -> Wallet {
        let mut wallet = Wallet::default();
        wallet.add_invitation(&self.sign_invitation(quota, 0), &Secret::generate(&mut self.rng));
        wallet
    }

    fn get_active_index(&self) -> usize {
        usize::from(*self.directory.find_active_issuer().unwrap().1 != self.get_info(0))
    }

    fn send_request(&mut self, index: usize, request: &IssuerRequest) -> IssuerReply {
        self.send_requests(index, vec![request.clone()]).remove(0)
    }

    /// Like a peer, it first deletes the counters of void vouchers.
    fn send_requests(&mut self, index: usize, requests: Vec<IssuerRequest>) -> Vec<IssuerReply> {
        let ledger = &mut self.ledgers[index];
        for scope in list_void_scopes(&self.directory) {
            ledger.delete_counters(scope, usize::MAX).unwrap();
        }
        let results = KEYS[index].charge_requests(ledger, &self.directory, requests).unwrap();
        results.into_iter().map(|result| result.and_then(Grant::sign_messages)).collect()
    }

    /// Withdraws one batch, and returns the wallet's available and unclaimed counts.
    fn withdraw_batch(&mut self, wallet: &mut Wallet) -> (usize, u64) {
        wallet.refund_void_vouchers(&self.directory);
        let (withdrawal, index) =
            (wallet.plan_withdrawal(&self.directory).unwrap(), self.get_active_index());
        let pending = withdrawal.build_request(&self.get_info(index)).unwrap();
        assert!(encode(&pending.request).len() < tiwa_protocol::overlay::MAX_MESSAGE_BYTES);
        let batch = pending.unblind_batch(&self.send_request(index, &pending.request).unwrap());
        for _concurrent_process in 0..2 {
            wallet.complete_withdrawal(&withdrawal, batch.as_ref().unwrap());
        }
        let balance = wallet.get_balance(&self.directory);
        (balance.available_count, balance.unclaimed_count)
    }

    fn build_exchange(&self, wallet: &mut Wallet, record_id: RecordId) -> Option<PendingRequest> {
        wallet.reserve_voucher(&self.directory, record_id, &[]);
        let voucher = wallet.find_reservation(&self.directory, &record_id, &[])?;
        let (_, issuer) = voucher.find_issuer(&self.directory)?;
        voucher.build_request(issuer, self.directory.network_id(), &record_id)
    }

    fn get_addressed_index(&self, request: &IssuerRequest) -> usize {
        usize::from(request.issuer_id != self.get_info(0).compute_id())
    }

    fn exchange_voucher(
        &mut self,
        wallet: &mut Wallet,
        record_id: RecordId,
    ) -> Option<StorageToken> {
        let pending = self.build_exchange(wallet, record_id)?;
        let batch = self
            .send_request(self.get_addressed_index(&pending.request), &pending.request)
            .unwrap();
        pending.unblind_batch(&batch).unwrap().signatures.pop().map(StorageToken)
    }

    /// Uses up the invitation with `quota`.
    pub fn issue_token(&mut self, record_id: RecordId, quota: u32) -> StorageToken {
        let mut wallet = self.create_wallet(quota);
        self.withdraw_batch(&mut wallet);
        self.exchange_voucher(&mut wallet, record_id).unwrap()
    }
}

#[test]
fn devices_share_a_quota_and_a_lost_reply_uses_none_of_it() {
    let (mut issuers, quota) = (Issuers::new(), MAX_BATCH_SIZE as u32 + 3);
    let [mut laptop, mut desktop] = [quota; 2].map(|quota| issuers.create_wallet(quota));
    issuers.withdraw_batch(&mut laptop.clone());
    assert_eq!(issuers.withdraw_batch(&mut laptop), (MAX_BATCH_SIZE, 3));
    assert_eq!(issuers.withdraw_batch(&mut desktop), (3, 0));
    assert_eq!(issuers.withdraw_batch(&mut laptop), (MAX_BATCH_SIZE, 0));
}

#[test]
fn voucher_pays_for_one_record_and_for_a_bounded_number_of_retries() {
    let (mut issuers, [record_id, other_id]) = (Issuers::new(), [1, 2].map(build_record_id));
    let mut wallet = issuers.create_wallet(1);
    issuers.withdraw_batch(&mut wallet);
    let mut backup = wallet.clone();
    let token = issuers.exchange_voucher(&mut wallet, record_id).unwrap();
    assert_eq!(
        [record_id, other_id].map(|id| token.is_valid(&issuers.directory, &id)),
        [true, false]
    );
    assert!(issuers.exchange_voucher(&mut wallet, other_id).is_none());
    assert!(issuers.exchange_voucher(&mut backup, other_id).is_none());
    let retries = std::iter::from_fn(|| issuers.exchange_voucher(&mut wallet, record_id));
    assert_eq!(retries.take(100).count(), 64);
}

#[test]
fn issuer_sees_neither_the_token_nor_equal_requests_for_one_record() {
    let (mut issuers, record_id) = (Issuers::new(), build_record_id(1));
    let [first, second] = [1, 2].map(|quota| {
        let mut wallet = issuers.create_wallet(quota);
        issuers.withdraw_batch(&mut wallet);
        let pending = issuers.build_exchange(&mut wallet, record_id).unwrap();
        let batch = issuers.send_request(0, &pending.request).unwrap();
        assert_ne!(
            pending.unblind_batch(&batch).unwrap().signatures[0].0,
            batch.blinded_signatures[0].0
        );
        pending.request.blinded_messages.clone()
    });
    assert_ne!(first, second);
}

#[test]
fn standby_accepts_vouchers_and_an_unlisted_issuers_are_refunded() {
    let (mut issuers, record_id) = (Issuers::new(), build_record_id(1));
    let mut wallet = issuers.create_wallet(4);
    issuers.withdraw_batch(&mut wallet);
    let old_token = issuers.exchange_voucher(&mut wallet, record_id).unwrap();
    let withdrawal = issuers.create_wallet(1).plan_withdrawal(&issuers.directory).unwrap();
    let old_request = withdrawal.build_request(&issuers.get_info(0)).unwrap().request;
    issuers.name_issuers(&[1, 0]);
    assert_eq!(issuers.send_request(0, &old_request), Err(IssuerRefusal::Unavailable));
    assert!(old_token.is_valid(&issuers.directory, &record_id));
    assert!(issuers.exchange_voucher(&mut wallet, build_record_id(2)).is_some());

    let mut void_request = issuers.build_exchange(&mut wallet.clone(), build_record_id(3)).unwrap();
    void_request.request.issuer_id = issuers.get_info(1).compute_id();
    issuers.name_issuers(&[1]);
    assert!(!old_token.is_valid(&issuers.directory, &record_id));
    assert_eq!(issuers.send_request(1, &void_request.request), Err(IssuerRefusal::InvalidPayment));
    assert_eq!(issuers.withdraw_batch(&mut wallet), (2, 0));
}

#[test]
fn invalid_requests_and_replies_are_rejected_without_a_charge() {
    let mut issuers = Issuers::new();
    let mut wallet = issuers.create_wallet(2);
    let withdrawal = wallet.plan_withdrawal(&issuers.directory).unwrap();
    let pending = withdrawal.build_request(&issuers.get_info(0)).unwrap();
    let payment = Payment::Invitation(issuers.sign_invitation(2, 1));
    let request = IssuerRequest { payment, ..pending.request.clone() };
    assert_eq!(issuers.send_request(0, &request), Err(IssuerRefusal::InvalidPayment));
    for (byte, count) in [(0xff, 1), (1, MAX_BATCH_SIZE + 1)] {
        let blinded_messages = vec![BlindedValue([byte; 256]); count];
        let request = IssuerRequest { blinded_messages, ..pending.request.clone() };
        assert_eq!(issuers.send_request(0, &request), Err(IssuerRefusal::Malformed));
    }
    assert!(issuers.ledgers[0].is_empty());
    let mut batch = issuers.send_request(0, &pending.request).unwrap();
    batch.blinded_signatures.swap(0, 1);
    assert!(pending.unblind_batch(&batch).is_none());
    batch = IssuedBatch { blinded_signatures: Vec::new(), remaining_count: 2 };
    wallet.complete_withdrawal(&withdrawal, &pending.unblind_batch(&batch).unwrap());
    assert!(wallet.plan_withdrawal(&issuers.directory).is_none());
}

#[test]
fn directory_rejects_missing_repeated_and_malformed_issuers() {
    let issuers = Issuers::new();
    let info = issuers.get_info(0);
    let mut short_key = info.clone();
    short_key.token_key.0[0] = 0;
    let single_key = IssuerInfo { token_key: info.voucher_key, ..info.clone() };
    for list in [vec![], vec![info; 2], vec![short_key], vec![single_key]] {
        let result =
            issuers.directory.validate_parameter_change(&ParameterChange::SetIssuers(list));
        assert!(matches!(result, Err(EntryError::InvalidChange(_))));
    }
}

#[test]
fn invitation_code_survives_wrapping_and_capitals_but_not_a_lost_character() {
    let issuers = Issuers::new();
    let code = issuers.sign_invitation(2000, 0).to_code();
    let pasted = format!(" {}\r\n  {}\n", code[..70].to_uppercase(), &code[70..]);
    assert_eq!(Invitation::from_code(&pasted).unwrap().verify(&issuers.directory), Ok(()));
    for text in ["", &code[1..], &code[..code.len() - 1], &[&code[..70], &code[71..]].concat()] {
        assert_eq!(Invitation::from_code(text).unwrap_err(), MalformedInvitation);
    }
}

#[test]
fn replacement_of_a_group_key_voids_its_invitations_but_no_voucher() {
    let mut issuers = Issuers::new();
    let mut wallet = issuers.create_wallet(MAX_BATCH_SIZE as u32 + 1);
    assert_eq!(issuers.withdraw_batch(&mut wallet), (MAX_BATCH_SIZE, 1));
    let key = SigningKey::from_secret(&Secret::from_bytes([1; 32])).verifying_key();
    let group = Group { key, ..issuers.directory.groups()[0].clone() };
    let mut decision =
        GroupDecision::new(&issuers.directory, ParameterChange::SetGroup(GroupId(0), group));
    for (group_id, seed) in (0..).map(GroupId).zip(&issuers.network.group_seeds) {
        let group_key = SigningKey::from_secret(seed);
        decision.add_signature(issuers.directory.network_id(), group_id, &group_key);
    }
    issuers.directory =
        issuers.directory.apply_entries(&[Entry::GroupDecision(decision)], 1).unwrap();

    let pending = wallet
        .plan_withdrawal(&issuers.directory)
        .unwrap()
        .build_request(&issuers.get_info(0))
        .unwrap();
    let reply = issuers.send_request(0, &pending.request);
    assert_eq!(reply.err(), Some(IssuerRefusal::InvalidPayment), "a thief's invitation survives");
    assert!(issuers.exchange_voucher(&mut wallet, build_record_id(1)).is_some());
    let unused_wallet = issuers.create_wallet(1);
    let withdrawal = unused_wallet.plan_withdrawal(&issuers.directory).unwrap();
    let request = withdrawal.build_request(&issuers.get_info(0)).unwrap().request;
    assert_eq!(issuers.send_request(0, &request), Err(IssuerRefusal::InvalidPayment));
}

#[test]
fn ledger_forgets_void_vouchers_and_their_issuer_cannot_return() {
    let mut issuers = Issuers::new();
    issuers.name_issuers(&[0, 1]);
    let mut wallet = issuers.create_wallet(8);
    issuers.withdraw_batch(&mut wallet);
    issuers.name_issuers(&[1, 0]);
    for byte in 0..8 {
        issuers.exchange_voucher(&mut wallet, build_record_id(byte)).unwrap();
    }
    assert!(!issuers.ledgers[1].is_empty());
    issuers.name_issuers(&[1]);
    issuers.issue_token(build_record_id(8), 1);
    assert_eq!(issuers.ledgers[1].len(), 5, "2 rows for each request, and their count");

    let change = ParameterChange::SetIssuers([1, 0].map(|index| issuers.get_info(index)).into());
    let result = issuers.directory.validate_parameter_change(&change);
    assert!(matches!(result, Err(EntryError::InvalidChange(_))));
}

#[test]
fn issuers_share_a_wallet_evenly_and_refuse_each_others_vouchers() {
    let mut issuers = Issuers::new();
    issuers.name_issuers(&[0, 1]);
    let (mut wallet, mut exchange_counts) = (issuers.create_wallet(12), [0; 2]);
    issuers.withdraw_batch(&mut wallet);
    for record_id in (0..12).map(build_record_id) {
        let request = issuers.build_exchange(&mut wallet, record_id).unwrap().request;
        let index = issuers.get_addressed_index(&request);
        exchange_counts[index] += 1;
        let issuer_id = issuers.get_info(1 - index).compute_id();
        let redirected = IssuerRequest { issuer_id, ..request };
        assert_eq!(issuers.send_request(1 - index, &redirected), Err(IssuerRefusal::Unavailable));
        let token = issuers.exchange_voucher(&mut wallet, record_id).unwrap();
        assert!(token.is_valid(&issuers.directory, &record_id));
    }
    assert_eq!(exchange_counts, [6, 6]);
}

#[test]
fn voucher_pays_once_within_one_batch_of_requests() {
    let mut issuers = Issuers::new();
    let mut wallet = issuers.create_wallet(1);
    issuers.withdraw_batch(&mut wallet);
    let build_request =
        |byte| issuers.build_exchange(&mut wallet.clone(), build_record_id(byte)).unwrap().request;
    let replies = issuers.send_requests(0, [1, 2, 1].map(build_request).into());
    let counts = replies.into_iter().map(|reply| reply.unwrap().blinded_signatures.len());
    assert_eq!(Vec::from_iter(counts), [1, 0, 1]);
}

#[test]
fn record_reserves_at_most_one_voucher_for_each_silent_issuer() {
    let (mut issuers, record_id) = (Issuers::new(), build_record_id(1));
    issuers.name_issuers(&[0, 1]);
    let mut wallet = issuers.create_wallet(8);
    issuers.withdraw_batch(&mut wallet);
    let directory = &issuers.directory;
    let mut select_issuer = |silent_issuers: &[PeerId]| {
        wallet.reserve_voucher(directory, record_id, silent_issuers);
        let voucher = wallet.find_reservation(directory, &record_id, silent_issuers).unwrap();
        voucher.find_issuer(directory).unwrap().0
    };
    let first = select_issuer(&[]);
    let second = select_issuer(&[first]);
    assert_ne!(first, second);
    assert_eq!(select_issuer(&[second]), first);
    assert_eq!(select_issuer(&[]), second);
    assert_eq!(select_issuer(&[first, second]), second);
    assert_eq!(wallet.get_balance(directory).available_count, 6);
}

#[test]
fn concurrent_withdrawals_yield_the_quota_once_in_either_order() {
    for (quota, shared_count) in [(115, 0), (115, MAX_BATCH_SIZE), (400, 0), (400, MAX_BATCH_SIZE)]
    {
        let mut issuers = Issuers::new();
        let [mut wallet, mut other] = [quota as u32; 2].map(|quota| issuers.create_wallet(quota));
        if shared_count > 0 {
            issuers.withdraw_batch(&mut other);
        }
        let first = wallet.plan_withdrawal(&issuers.directory);
        let withdrawals: Vec<_> =
            std::iter::successors(first, Withdrawal::plan_successor).take(3).collect();
        assert_eq!(withdrawals.len(), 3);
        let mut withdraw_batch = |withdrawal: &Withdrawal| {
            let pending = withdrawal.build_request(&issuers.get_info(0)).unwrap();
            pending.unblind_batch(&issuers.send_request(0, &pending.request).unwrap()).unwrap()
        };
        // The replies to the last two are lost, and the client repeats all three.
        withdrawals[1..].iter().rev().for_each(|withdrawal| drop(withdraw_batch(withdrawal)));
        for withdrawal in &withdrawals {
            wallet.complete_withdrawal(withdrawal, &withdraw_batch(withdrawal));
        }
        let balance = wallet.get_balance(&issuers.directory);
        assert_eq!(balance.available_count, (quota - shared_count).min(3 * MAX_BATCH_SIZE));
        assert_eq!(
            balance.available_count + balance.unclaimed_count as usize,
            quota - shared_count
        );
    }
}

#[test]
fn no_failure_or_change_of_the_issuers_lets_a_voucher_be_spent_twice() {
    let mut issuers = Issuers::new();
    issuers.name_issuers(&[0, 1]);
    let mut wallet = issuers.create_wallet(4);
    issuers.withdraw_batch(&mut wallet);
    let spend_voucher = |record_id| {
        let request = issuers.build_exchange(&mut wallet, record_id).unwrap().request;
        issuers.exchange_voucher(&mut wallet, record_id).unwrap();
        IssuerRequest { blinded_messages: vec![BlindedValue([1; 256])], ..request }
    };
    let requests = [1, 2, 3, 4].map(build_record_id).map(spend_voucher);
    let get_series = |request: &IssuerRequest| match request.payment {
        Payment::Voucher { series_id, .. } => series_id,
        Payment::Invitation(_) => unreachable!(),
    };
    let changes: [fn(&mut Issuers); 4] = [
        |it| it.apply_statement(0, StatementKind::SetIssuerFailed(true)).unwrap(),
        |it| it.apply_statement(1, StatementKind::PromoteIssuer).unwrap(),
        |it| it.apply_statement(0, StatementKind::SetIssuerFailed(false)).unwrap(),
        |it| it.name_issuers(&[0]),
    ];
    for change_issuers in changes {
        change_issuers(&mut issuers);
        for (index, request) in (0..2).flat_map(|index| requests.iter().map(move |it| (index, it)))
        {
            for claimed_id in requests.iter().map(get_series) {
                let mut request = request.clone();
                request.issuer_id = issuers.get_info(index).compute_id();
                if let Payment::Voucher { series_id, .. } = &mut request.payment {
                    *series_id = claimed_id;
                }
                let reply = issuers.send_request(index, &request);
                assert_eq!(reply.map_or(0, |batch| batch.blinded_signatures.len()), 0);
            }
        }
    }
}

#[test]
fn wallet_keeps_the_last_voucher_of_each_issuer_for_last() {
    let mut issuers = Issuers::new();
    issuers.name_issuers(&[0, 1]);
    let mut full_wallet = issuers.create_wallet(6);
    issuers.withdraw_batch(&mut full_wallet);
    for first_byte in (0..60).step_by(6) {
        let mut wallet = full_wallet.clone();
        let indexes = Vec::from_iter((first_byte..first_byte + 6).map(|byte| {
            let pending = issuers.build_exchange(&mut wallet, build_record_id(byte)).unwrap();
            issuers.get_addressed_index(&pending.request)
        }));
        assert_ne!(indexes[4], indexes[5]);
    }
}

#[test]
fn refill_replaces_the_vouchers_of_a_failed_first_issuer_once_it_has_a_successor() {
    let mut issuers = Issuers::new();
    let mut wallet = issuers.create_wallet(3);
    issuers.withdraw_batch(&mut wallet);
    issuers.name_issuers(&[0, 1]);
    issuers.apply_statement(0, StatementKind::SetIssuerFailed(true)).unwrap();
    assert_eq!(wallet.get_balance(&issuers.directory).available_count, 3);
    issuers.apply_statement(1, StatementKind::PromoteIssuer).unwrap();
    assert_eq!(wallet.get_balance(&issuers.directory).unclaimed_count, 3);
    assert_eq!(issuers.withdraw_batch(&mut wallet), (3, 0));
    assert!(issuers.exchange_voucher(&mut wallet, build_record_id(1)).is_some());
}

#[test]
fn ledger_holds_two_generations_and_a_refill_replaces_expired_vouchers() {
    const MONTH_MS: u64 = 30 * 24 * 3_600_000;
    let mut issuers = Issuers::new();
    let mut wallet = issuers.create_wallet(9);
    issuers.withdraw_batch(&mut wallet);
    let first_request = issuers.build_exchange(&mut wallet, build_record_id(9)).unwrap().request;
    issuers.send_request(0, &first_request).unwrap();
    let mut row_counts = Vec::new();
    for generation in 0..5 {
        issuers.issue_token(build_record_id(generation as u8), 1);
        row_counts.push(issuers.ledgers[0].len());
        let available_count = wallet.get_balance(&issuers.directory).available_count;
        assert_eq!(available_count, if generation < 2 { 8 } else { 0 });
        let key = issuers.get_info(0).compute_row_count_key(&issuers.directory);
        for (row_count, is_full) in
            [(MAX_ROWS_PER_GENERATION - 1, false), (MAX_ROWS_PER_GENERATION, true)]
        {
            issuers.ledgers[0].insert(key, row_count);
            let actual = KEYS[0].is_generation_full(&mut issuers.ledgers[0], &issuers.directory);
            assert_eq!(actual, Ok(is_full));
        }
        let end = StatementKind::EndVoucherGeneration(generation);
        assert!(generation == 0 || issuers.apply_statement(0, end).is_err());
        issuers.directory.skip_log_time(MONTH_MS);
        assert!(issuers.apply_statement(1, end).is_err(), "the peer is not a listed issuer");
        issuers.apply_statement(0, end).unwrap();
        assert!(issuers.apply_statement(0, end).is_err());
    }
    assert_eq!(row_counts, [9, 14, 10, 10, 10]);
    assert_eq!(issuers.send_request(0, &first_request), Err(IssuerRefusal::InvalidPayment));
    assert_eq!(issuers.withdraw_batch(&mut wallet), (8, 0));
}
