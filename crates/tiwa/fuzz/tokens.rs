//! Invitations, the issuer's keys, requests and replies, wallets and storage tokens.

use std::{collections::BTreeMap, rc::Rc};

use tiwa_crypto::keys::RecordKeys;
use tiwa_protocol::{
    directory::{GroupId, ParameterChange},
    placement::ShardId,
    register::{Admission, IncomingRequest, Member, MemoryStore, Refusal, Reply, Request},
    release::CheckIn,
    time::MonotonicTime,
    token::*,
};

use crate::{case::Case, fixture::*, peer_input::create_binding};

pub fn build_cases() -> Vec<Case> {
    let (keys, network_id) =
        (IssuerKeys::generate(&mut create_rng(1)), FIXTURE.genesis.network_id());
    let configuration = FIXTURE.genesis.get_configuration(ShardId(0));
    let (seat, record_keys) =
        (configuration.seats[0], RecordKeys::derive(&create_secret(), &network_id, 0));
    let (issuer, record_id) = (keys.to_info(seat.identity_key), record_keys.record_id());
    let decision = FIXTURE.sign_decision(ParameterChange::SetIssuers(vec![issuer.clone()]));
    let directory =
        std::sync::Arc::new(FIXTURE.announce_peers().apply_entries(&[decision], 0).unwrap());
    let invitation =
        Invitation::sign(network_id, GroupId(0), 2, 0, FIXTURE.get_group_key(GroupId(0)));
    let mut cases = vec![
        Case::from_value("issuer-keys", &keys, move |keys| Some(keys.to_info(seat.identity_key))),
        Case::from_text("invitation-code", &invitation.to_code(), |text| {
            Invitation::from_code(text).ok()
        }),
    ];
    let invitation_directory = directory.clone();
    cases.push(Case::from_value("invitation", &invitation, move |invitation| {
        create_wallet(&invitation).plan_withdrawal(&invitation_directory)
    }));
    let issuer_directory = directory.clone();
    let answer_request = Rc::new(move |request: IssuerRequest| {
        let results = keys.charge_requests(&mut BTreeMap::new(), &issuer_directory, vec![request]);
        results.unwrap().remove(0).and_then(Grant::sign_messages)
    });

    let mut wallet = create_wallet(&invitation);
    let withdrawal = wallet.plan_withdrawal(&directory).unwrap();
    let pending = withdrawal.build_request(&issuer).unwrap();
    let (reply, empty_wallet) = (answer_request(pending.request.clone()), wallet.clone());
    wallet
        .complete_withdrawal(&withdrawal, &pending.unblind_batch(reply.as_ref().unwrap()).unwrap());
    wallet.reserve_voucher(&directory, record_id, &[]);
    let exchange = wallet
        .find_reservation(&directory, &record_id, &[])
        .unwrap()
        .build_request(&issuer, network_id, &record_id)
        .unwrap();
    let batch = answer_request(exchange.request.clone()).unwrap();
    let token = StorageToken(exchange.unblind_batch(&batch).unwrap().signatures.remove(0));
    for request in [&pending.request, &exchange.request] {
        let answer_request = answer_request.clone();
        cases.push(Case::from_value("issuer-request", request, move |request| {
            answer_request(request).ok()
        }));
    }
    cases.push(Case::from_value("issuer-info", &issuer, move |issuer| {
        withdrawal.build_request(&issuer)
    }));
    let reply_directory = directory.clone();
    cases.push(Case::from_value("issuer-reply", &reply, move |reply| {
        let mut wallet = empty_wallet.clone();
        wallet.complete_withdrawal(
            &empty_wallet.plan_withdrawal(&reply_directory)?,
            &pending.unblind_batch(&reply.ok()?)?,
        );
        Some(wallet.plan_withdrawal(&reply_directory))
    }));
    let wallet_directory = directory.clone();
    cases.push(Case::from_value("wallet", &wallet, move |wallet| {
        Some(wallet.get_balance(&wallet_directory))
    }));

    let check_in =
        Request::CheckIn { check_in: CheckIn::sign(&record_keys.owner_key, 0), extension_ms: 0 };
    let member_index = configuration.find_member_index(seat.peer_id).unwrap();
    let request =
        tiwa_crypto::encoding::encode(&check_in.with_admission(Admission::Token(token.into())));
    cases.push(Case::new("admission", request, move |bytes| {
        let mut member = Member::new(FIXTURE.get_key(seat.peer_id).clone());
        member.set_directory(directory.clone());
        member.start_serving(1, configuration.id, member_index, Default::default());
        let requests = [IncomingRequest { message: bytes.to_vec(), binding: create_binding() }];
        let mut replies = member.handle_requests(
            &mut MemoryStore::default(),
            &requests,
            MonotonicTime::default(),
        );
        replies.pop().filter(|reply| {
            !matches!(reply, Reply::Refused(Refusal::Malformed | Refusal::TokenRequired))
        })
    }));
    cases
}

fn create_wallet(invitation: &Invitation) -> Wallet {
    let mut wallet = Wallet::default();
    wallet.add_invitation(invitation, &create_secret());
    wallet
}
