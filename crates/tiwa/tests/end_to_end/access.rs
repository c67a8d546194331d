//! Whom peers and committees refuse.

use std::{sync::Arc, time::Duration};

use tiwa_client::{
    Client, ClientError, Identity, NetworkView, OpenedEnvelope, Plaintext, Precondition,
    RecordKeys, Secret,
};
use tiwa_crypto::{encoding::encode, hash::Digest};
use tiwa_protocol::{
    directory::{Directory, Role, ViewRequest},
    link::LinkPurpose,
    overlay::AccessMessage,
    register::OperationError,
    release::ReleaseDraft,
};
use tiwa_transport::{Connector, LinkOptions};
use tokio::time::{sleep, timeout};

use crate::command_line::support::TestNetwork;

const TIMEOUT: Duration = Duration::from_secs(600);

#[tokio::test(flavor = "multi_thread")]
async fn storage_peers_refuse_clients_and_a_forwarded_grant_is_refused() {
    let network = TestNetwork::start();
    let view = Arc::new(NetworkView::from_genesis(network.cluster.genesis()).unwrap());
    let seed = Secret::from_bytes([1; 32]);
    let client = Client::new(view, &seed);
    client.connect().await.unwrap();
    assert_only_guards_serve_clients(client.network().directory()).await;
    assert_only_the_original_envelope_collects(&client, &seed).await;
}

async fn assert_only_guards_serve_clients(directory: &Directory) {
    let connector = Connector::for_client(directory.network_id());
    for (_, peer) in directory.iter_peers() {
        let connect = connector.connect(peer.address, Some(peer.identity_key), LinkPurpose::Client);
        let (mut link, sender, writer) = connect.await.unwrap().into_link(LinkOptions {
            max_message_bytes: 1 << 24,
            max_queued_bytes: 1024,
            silence_timeout: TIMEOUT,
            heartbeat_interval: None,
        });
        tokio::spawn(writer.run());
        sender.send_message(encode(&AccessMessage::Subscribe(ViewRequest::default())));
        assert_eq!(link.receive_message().await.is_ok(), peer.role == Role::Guard);
    }
}

async fn assert_only_the_original_envelope_collects(client: &Client, seed: &Secret) {
    let keys = RecordKeys::derive(seed, &client.network().directory().network_id(), 0);
    let identity = Identity::derive(seed);
    let deadline_ms = client.get_network_time_ms().await.unwrap() + 10_000;
    let recipients = [identity.to_recipient()];
    let draft =
        ReleaseDraft::new(&keys, &recipients, None, deadline_ms, 10_000, &mut rand::rng()).unwrap();
    let grant = draft.envelope.open(&[identity]).unwrap();
    let original = OpenedEnvelope { hash: draft.policy.envelope_hash, grant };
    let content = Some((Plaintext { name: "notes".to_owned(), content: vec![7] }, Some(draft)));
    client.write_with_release(&keys, content, Precondition::NotNewerThan(None)).await.unwrap();
    let wait_for_firing = async {
        while client.collect(&original).await.is_err() {
            sleep(Duration::from_millis(500)).await;
        }
    };
    timeout(TIMEOUT, wait_for_firing).await.unwrap();
    let result = client.collect(&OpenedEnvelope { hash: Digest([1; 32]), ..original }).await;
    assert!(matches!(
        result,
        Err(ClientError::Operation { error: OperationError::NotReleased, .. })
    ));
}
