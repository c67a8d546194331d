//! A log of 4,000 peers, and its guards on loopback. They run the real subscriptions and links, and
//! answer each circuit themselves, as a member that has no record.

use std::{
    collections::{BTreeSet, HashMap},
    net::SocketAddr,
    sync::{
        Arc, LazyLock, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{
    encoding::{decode, encode},
    onion::OnionSecretKey,
    secret::Secret,
    signature::SigningKey,
};
use tiwa_protocol::{
    directory::{
        Directory, PeerId, Role, SignedGenesis,
        churn_model::{ChurnModel, Generators},
    },
    link::{LinkId, SourceId},
    overlay::{AccessEvent, AccessMessage, Guard, Onion},
    placement::{ConfigurationId, get_shard},
    register::{Reply, ReplyBody, Request},
};
use tiwa_transport::{
    Acceptor, Clock, Connection, Connector, DatagramBatch, DatagramSocket, LinkOptions, LinkSender,
    QuicEndpoint, UdpSockets,
};
use tokio::{
    net::TcpListener,
    sync::{mpsc, watch},
    time::{Instant, interval, sleep},
};

const REPLY_DELAY: Duration = Duration::from_millis(600);
const TICK: Duration = Duration::from_millis(10);
const LINK_OPTIONS: LinkOptions = LinkOptions {
    max_message_bytes: 1 << 20,
    max_queued_bytes: 16 << 20,
    silence_timeout: Duration::from_secs(900),
    heartbeat_interval: None,
};

static ONION_KEYS: LazyLock<Vec<OnionSecretKey>> = LazyLock::new(|| {
    (0..=u8::MAX).map(|byte| OnionSecretKey::from_secret(&Secret::from_bytes([byte; 32]))).collect()
});
/// The guards' totals since the start.
pub static COUNTERS: Counters = Counters {
    message_bytes: AtomicU64::new(0),
    datagram_count: AtomicU64::new(0),
    connection_count: AtomicU64::new(0),
    cpu_time_us: AtomicU64::new(0),
};

pub struct Counters {
    /// Sent, without those of circuits.
    pub message_bytes: AtomicU64,
    /// In both directions.
    pub datagram_count: AtomicU64,
    pub connection_count: AtomicU64,
    /// Of the thread that runs the subscriptions and the links.
    pub cpu_time_us: AtomicU64,
}

/// How the log advances.
#[derive(Clone, Copy)]
pub struct Churn {
    pub epoch_interval: Duration,
    pub departures_per_hour: f64,
}

enum LinkEvent {
    Opened(LinkSender, PeerId),
    Message(Vec<u8>),
    Reply(Vec<u8>),
    Closed,
}

type EventSender = mpsc::UnboundedSender<(LinkId, LinkEvent)>;
type Endpoints = Arc<Mutex<Vec<QuicEndpoint>>>;

struct CountingSocket(UdpSockets);

impl DatagramSocket for CountingSocket {
    fn send_batch(&mut self, batch: DatagramBatch) {
        count_datagrams(batch);
        self.0.send_batch(batch);
    }

    fn receive_batches(&mut self, handle_batch: &mut dyn FnMut(DatagramBatch)) -> bool {
        self.0.receive_batches(&mut |batch| {
            count_datagrams(batch);
            handle_batch(batch)
        })
    }
}

fn count_datagrams(batch: DatagramBatch) {
    let datagram_count = batch.bytes.len().div_ceil(batch.datagram_bytes);
    COUNTERS.datagram_count.fetch_add(datagram_count as u64, Relaxed);
}

/// Starts the log and the guards on their own threads. Returns the genesis and the latest epoch.
pub fn start_network(churn: watch::Receiver<Churn>) -> (SignedGenesis, watch::Receiver<Directory>) {
    let generators = Generators {
        generate_address: |PeerId(id), _| {
            SocketAddr::from(([127, 1, (id >> 8) as u8, id as u8], 7400))
        },
        generate_onion_key: |rng: &mut ChaCha8Rng| {
            ONION_KEYS[rng.random_range(..ONION_KEYS.len())].public_key()
        },
    };
    let mut model = ChurnModel::start(4000, 65_536, generators, ChaCha8Rng::seed_from_u64(1));
    (0..60).for_each(|_| model.run_second(churn.borrow().departures_per_hour));
    let genesis = model.genesis.clone();
    let (epoch_sender, epochs) = watch::channel(model.directory.clone());
    let (guard_sender, new_guards) = mpsc::unbounded_channel();
    let endpoints = Endpoints::default();
    crate::spawn_thread("guards", {
        let (epochs, endpoints) = (epochs.clone(), endpoints.clone());
        async || run_guards(epochs, new_guards, endpoints).await
    });
    crate::spawn_thread("datagrams", async move || {
        let clock = Clock::start();
        loop {
            sleep(TICK).await;
            for endpoint in endpoints.lock().unwrap().iter_mut() {
                while endpoint.receive_datagrams(clock.now(), &mut |_| false) {}
            }
        }
    });
    crate::spawn_thread("log", async move || {
        let (mut guard_ids, mut epoch_at) = (BTreeSet::new(), Instant::now());
        loop {
            for (id, guard) in model.directory.iter_peers_with_role(Role::Guard) {
                if guard_ids.insert(id) {
                    let _ =
                        guard_sender.send((guard.address, model.peer_keys[id.0 as usize].clone()));
                }
            }
            epoch_sender.send_replace(model.directory.clone());
            let Churn { epoch_interval, departures_per_hour } = *churn.borrow();
            tokio::time::sleep_until(epoch_at + epoch_interval).await;
            let duration_ms = epoch_at.elapsed().as_millis() as u64;
            epoch_at += Duration::from_millis(duration_ms);
            model.run_epoch(duration_ms, departures_per_hour);
        }
    });
    (genesis, epochs)
}

/// One state machine serves the links of all guards, so its cost is that of one guard with all clients.
async fn run_guards(
    mut epochs: watch::Receiver<Directory>,
    mut new_guards: mpsc::UnboundedReceiver<(SocketAddr, SigningKey)>,
    endpoints: Endpoints,
) {
    let (event_sender, mut events) = mpsc::unbounded_channel();
    let (request_sender, mut requests) = mpsc::unbounded_channel::<(LinkId, Vec<u8>)>();
    crate::spawn_thread("circuits", {
        let (event_sender, epochs) = (event_sender.clone(), epochs.clone());
        async move || {
            while let Some((link_id, message)) = requests.recv().await {
                let Some(reply) = answer_circuit(&message, &epochs.borrow()) else { continue };
                let event_sender = event_sender.clone();
                tokio::spawn(async move {
                    sleep(REPLY_DELAY).await;
                    let _ = event_sender.send((link_id, LinkEvent::Reply(reply)));
                });
            }
        }
    });
    let (mut guard, clock) = (Guard::new(Arc::new(epochs.borrow().clone())), Clock::start());
    let (mut senders, mut ticks) = (HashMap::<_, (LinkSender, _)>::new(), interval(TICK));
    loop {
        tokio::select! {
            Some((address, key)) = new_guards.recv() => {
                let endpoint = start_listeners(address, &key, &epochs, &event_sender).await;
                endpoints.lock().unwrap().push(endpoint);
            }
            Ok(()) = epochs.changed() => {
                let directory = Arc::new(epochs.borrow().clone());
                senders.retain(|_, (_, id)| directory.get_peer(*id).is_some_and(|it| it.is_reachable()));
                guard.handle_directory(directory);
            }
            _ = ticks.tick() => {
                guard.handle_tick(clock.now(), &mut rand::rng());
                COUNTERS.cpu_time_us.store(crate::read_thread_time().as_micros() as u64, Relaxed);
            }
            Some((link_id, event)) = events.recv() => match event {
                LinkEvent::Opened(sender, guard_id) => {
                    senders.insert(link_id, (sender, guard_id));
                    guard.add_client_link(link_id, SourceId(link_id.0));
                }
                LinkEvent::Message(message) => match decode(&message) {
                    Ok(AccessMessage::Request { .. }) => _ = request_sender.send((link_id, message)),
                    Ok(AccessMessage::Batch(_)) => {}
                    _ => guard.handle_message(link_id, &message, clock.now(), &mut rand::rng()),
                },
                LinkEvent::Reply(reply) => {
                    senders.get(&link_id).into_iter().for_each(|it| it.0.send_message(reply.clone()))
                }
                LinkEvent::Closed => {
                    senders.remove(&link_id);
                    guard.remove_link(link_id);
                }
            }
        }
        for (link_id, message) in guard.poll_messages() {
            COUNTERS.message_bytes.fetch_add(message.len() as u64, Relaxed);
            senders.get(&link_id).into_iter().for_each(|it| it.0.send_message(message.clone()));
        }
    }
}

async fn start_listeners(
    address: SocketAddr,
    key: &SigningKey,
    epochs: &watch::Receiver<Directory>,
    events: &EventSender,
) -> QuicEndpoint {
    let network_id = epochs.borrow().network_id();
    let (guard_id, _) =
        epochs.borrow().find_peer(&key.verifying_key()).expect("the guard is listed");
    let (listener, acceptor) =
        (TcpListener::bind(address).await.unwrap(), Acceptor::new(network_id, key));
    let socket = CountingSocket(UdpSockets::bind(address).unwrap());
    let mut endpoint =
        Connector::for_peer(network_id, key, address.ip()).create_quic_endpoint(Box::new(socket));
    endpoint.set_accepts_clients(true);
    let (quic_acceptor, events) = (endpoint.start_acceptor(), events.clone());
    tokio::spawn(async move {
        loop {
            let (acceptor, events) = (acceptor.clone(), events.clone());
            tokio::select! {
                Ok((stream, _)) = listener.accept() => {
                    tokio::spawn(async move {
                        // Lets QUIC win the race, although its datagrams wait for a tick.
                        sleep(3 * TICK).await;
                        serve_link(acceptor.accept(stream).await.ok()?, guard_id, events).await
                    })
                }
                Some(attempt) = quic_acceptor.receive_attempt() => {
                    tokio::spawn(async move { serve_link(attempt.accept(Default::default()).await.ok()?, guard_id, events).await })
                }
            };
        }
    });
    endpoint
}

async fn serve_link(connection: Connection, guard_id: PeerId, events: EventSender) -> Option<()> {
    let link_id = LinkId(COUNTERS.connection_count.fetch_add(1, Relaxed));
    let (mut link, sender, writer) = connection.into_link(LINK_OPTIONS);
    events.send((link_id, LinkEvent::Opened(sender, guard_id))).ok()?;
    let forward_messages = async {
        while let Ok(message) = link.receive_message().await {
            let _ = events.send((link_id, LinkEvent::Message(message)));
        }
    };
    tokio::select! {
        _ = writer.run() => {}
        () = forward_messages => {}
    }
    events.send((link_id, LinkEvent::Closed)).ok()
}

/// Removes the 4 layers of a read of a piece, or of a header, and returns the event with its reply.
fn answer_circuit(message: &[u8], directory: &Directory) -> Option<Vec<u8>> {
    let AccessMessage::Request { circuit_id, entry_relay, onion, .. } = decode(message).ok()?
    else {
        return None;
    };
    let find_key = |peer_id| {
        let public_key = directory.get_peer(peer_id)?.onion_key?;
        ONION_KEYS.iter().find(|key| key.public_key() == public_key)
    };
    let onion = Onion::answer_request(&onion, entry_relay, find_key, |message| {
        let Ok(Request::Read { request, .. }) = decode(message) else { return Vec::new() };
        let shard = get_shard(directory, &request.record_id);
        encode(&Reply::Served {
            configuration: ConfigurationId { shard, number: request.configuration_number },
            body: Box::new(ReplyBody::State { commit: None, part: None }),
        })
    });
    // A rotated key breaks the circuit.
    let event = AccessEvent::Reply(onion.unwrap_or(Onion(Vec::new())));
    Some(encode(&AccessMessage::Event { circuit_id, event }))
}
