//! Expected failures. Only the assertion of a broken promise has a `known issue` message.

use super::Issuers;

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
