//! Expected failures. Only the assertion of a broken promise has a `known issue` message.

use tiwa_crypto::{secret::Secret, signature::SigningKey};
use tiwa_protocol::directory::{Entry, Group, GroupDecision, GroupId, ParameterChange};
use tiwa_protocol::token::MAX_BATCH_SIZE;

use super::Issuers;

#[test]
#[should_panic(expected = "known issue: the invitation in use got Err(InvalidPayment")]
fn invitation_in_use_survives_the_replacement_of_its_group_key() {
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

    let pending = wallet.plan_withdrawal().unwrap().build_request(&issuers.get_info(0)).unwrap();
    let reply = issuers.send_request(0, &pending.request);
    assert!(reply.is_ok(), "known issue: the invitation in use got {reply:?}");
}

#[test]
#[should_panic(expected = "known issue: the exhausted invitation yielded vouchers")]
fn exhausted_invitation_yields_nothing_at_a_new_issuer() {
    let mut issuers = Issuers::new();
    let [mut first, mut second, mut third] = [2; 3].map(|quota| issuers.create_wallet(quota));
    assert_eq!(issuers.withdraw_batch(&mut first), (2, 0));
    assert_eq!(issuers.withdraw_batch(&mut second), (0, 0));
    issuers.name_issuers(&[1, 0]);
    let (available_count, _) = issuers.withdraw_batch(&mut third);
    assert_eq!(available_count, 0, "known issue: the exhausted invitation yielded vouchers");
}
