//! What people type, and the TOML documents that operators exchange.

use std::path::Path;

use clap::Parser;
use tiwa::{
    commands::{
        contacts::Contact,
        operator::{group::GroupArguments, network::NetworkCommand, peer::PeerArguments},
    },
    deadline::{format_duration, format_time, parse_duration, parse_time},
    documents::{
        Document, GroupSignature, IssuedCredential, Proposal, read_document, write_document,
    },
};
use tiwa_client::{
    Identity, Recipient, parse_proxy,
    vault::{format_recovery_phrase, parse_identities, parse_recovery_phrase},
};
use tiwa_crypto::blind_rsa::BlindVerifyingKey;
use tiwa_protocol::directory::{
    Credential, Genesis, GroupId, IssuerInfo, LinkRate, ParameterChange, SignedGenesis,
};

use crate::{case::Case, files::build_file_cases, fixture::*};

/// The key is 32 bytes of 0x42.
pub const IDENTITY_FILE: &str =
    "# comment\nAGE-SECRET-KEY-1GFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPQ4EGAEX\n";

/// The commands that have their own value parsers. They are only parsed.
#[derive(Parser)]
enum OperatorCommand {
    Peer(PeerArguments),
    Group(GroupArguments),
    #[command(subcommand)]
    Network(NetworkCommand),
}

pub fn build_cases() -> Vec<Case> {
    let address = Identity::derive(&create_secret()).to_recipient().to_string();
    let mut cases = vec![
        Case::from_text("duration", "2 weeks, 3d 12h", |text| {
            Some(format_duration(parse_duration(text).ok()?.as_millis().try_into().ok()?))
        }),
        Case::from_text("phrase", &format_recovery_phrase(&create_secret()), |text| {
            parse_recovery_phrase(text).ok()
        }),
        Case::from_text("address", &address, |text| text.parse::<Recipient>().ok()),
        Case::from_text("identities", IDENTITY_FILE, |text| parse_identities(text).ok()),
        Case::from_text("contact", &format!("A  b\u{e9}={}", "0a1B-".repeat(8)), |text| {
            let (name, fingerprint) = text.split_once('=')?;
            Contact::parse(name, None, Some(fingerprint)).ok()
        }),
        Case::from_text("proxy", "socks5://localhost:9050/", |text| parse_proxy(text).ok()),
        Case::from_text("network-file", &FIXTURE.network_file.to_toml(), |text| {
            SignedGenesis::from_toml(text).ok()?.verify().ok()
        }),
    ];
    for time in ["2031-03-14 18:00 UTC", "2031-03-14T18:00+01:00", "2031-03-14T18:00+00:00[UTC]"] {
        cases.push(Case::from_text("time", time, |text| parse_time(text).ok().map(format_time)));
    }
    for arguments in [
        "group init name",
        &format!("group revoke {}", "0a".repeat(32)),
        "network draft a --planned-peers 12 --link-rate 9.5 --output b",
        "peer init --founding --advertise [::1]:1 --max-monthly-traffic 9TB",
    ] {
        cases.push(Case::from_text("arguments", arguments, |text| {
            OperatorCommand::try_parse_from(["tiwa"].into_iter().chain(text.split(' '))).ok()
        }));
    }
    cases.extend(build_document_cases());
    cases
}

fn build_document_cases() -> Vec<Case> {
    let (genesis, network_id) = (&FIXTURE.network_file.genesis, FIXTURE.genesis.network_id());
    let (identity_key, group) = (genesis.peers[0].identity_key, genesis.groups[0].clone());
    let credential =
        Credential::sign(network_id, GroupId(0), &identity_key, FIXTURE.get_group_key(GroupId(0)));
    let peer = tiwa::documents::JoinRequest { identity_key, address: create_address() };
    let profile =
        tiwa_protocol::directory::GroupProfile { group: group.clone(), peers: vec![peer] };
    let signature = GroupSignature {
        subject_id: network_id,
        group_key: group.key,
        signature: credential.signature,
    };
    let mut cases = vec![
        build_document_case("join-request", &peer, Some),
        build_document_case(
            "credential",
            &IssuedCredential { network_id, identity_key, credential },
            Some,
        ),
        build_document_case("signature", &signature, Some),
        build_document_case("profile", &profile, |profile| {
            Some(Genesis::assemble(vec![profile], 1, LinkRate::default()).check_requirements())
        }),
        build_document_case("draft", genesis, |genesis| {
            Some((genesis.check_requirements(), genesis.extract_profiles()))
        }),
    ];
    let [voucher_key, token_key] = [0x81, 0x83].map(|byte| BlindVerifyingKey([byte; 256]));
    for change in [
        ParameterChange::SetGroup(GroupId(0), group),
        ParameterChange::SetLinkRate(LinkRate::default()),
        ParameterChange::SetMaxLinkRate(genesis.link_rate),
        ParameterChange::SetIssuers(vec![IssuerInfo { identity_key, voucher_key, token_key }]),
    ] {
        cases.push(build_document_case(
            "proposal",
            &Proposal { network_id, sequence: 0, change },
            |proposal| FIXTURE.genesis.validate_parameter_change(&proposal.change).ok(),
        ));
    }
    cases
}

fn build_document_case<T: Document + 'static, R: 'static>(
    name: &'static str,
    document: &T,
    check_document: fn(T) -> Option<R>,
) -> Case {
    let directory = tempfile::tempdir().unwrap();
    write_document(&directory.path().join(name), document).unwrap();
    let read_file = move |path: &Path| check_document(read_document(&path.join(name)).ok()?);
    build_file_cases(directory.path(), &[name], read_file).remove(0)
}
