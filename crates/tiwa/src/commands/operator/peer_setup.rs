//! Creates a peer's files, for `tiwa peer setup`, `init` and `join`.

use std::{
    fs::DirBuilder,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    num::NonZero,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use serde_json::{Value, json};
use tiwa_crypto::{onion::OnionPublicKey, secret::Secret, signature::SigningKey};
use tiwa_peer::{
    AdvertisedAddress, PeerConfig, TrafficEstimate, read_network_file, write_network_file,
};
use tiwa_protocol::directory::{
    Directory, Entry, EntryError, GroupId, JoinCode, JoinTicket, PeerClass, PeerKeys,
    SignedGenesis, Statement, StatementKind,
};

use super::{
    admission::find_other_group,
    describe_link_rate,
    documents::{IssuedCredential, JoinRequest, read_document, write_document},
    network::list_bootstrap_peers,
};
use crate::commands::{
    failure::UsageError,
    input::{ask_confirmation, read_invitation},
    output::{Report, print_progress},
    session::Session,
};
use crate::directory_client::DirectoryClient;

/// For an announcement that is only validated.
const UNUSED_ONION_KEY: OnionPublicKey = OnionPublicKey([0; 32]);
const UNUSED_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

#[derive(clap::Args)]
pub struct InitArguments {
    /// The network.toml of the network to join
    #[arg(long = "network", value_name = "FILE", required_unless_present = "founding")]
    network_path: Option<PathBuf>,
    /// Create a founding peer of a network that does not exist yet; nothing is tested
    #[arg(long, conflicts_with = "network_path")]
    founding: bool,
    #[command(flatten)]
    settings: PeerSettings,
}

#[derive(clap::Args)]
pub struct SetupArguments {
    /// The join code from a partner group; "-" reads it from standard input
    code: String,
    #[command(flatten)]
    settings: PeerSettings,
}

#[derive(clap::Args)]
struct PeerSettings {
    /// The public address (TCP and UDP) to which other peers connect: IP:PORT, HOST:PORT or auto:PORT
    #[arg(long = "advertise", value_name = "ADDRESS", default_value = "auto:8443")]
    advertised_address: AdvertisedAddress,
    /// The local address to listen on [default: the advertised port on every interface]
    #[arg(long = "listen", value_name = "IP:PORT", value_parser = parse_address)]
    listen_address: Option<SocketAddr>,
    /// The most disk space for the peer's data
    #[arg(long, value_name = "SIZE", default_value = "50 GB")]
    max_disk: ByteSize,
    /// The most traffic in any 31 days, sent plus received, such as 20TB [default: no cap]
    #[arg(long, value_name = "SIZE")]
    max_monthly_traffic: Option<ByteSize>,
    /// The most Mbit/s in each direction, as a number [default: no cap]
    #[arg(long = "max-bandwidth", value_name = "MBIT_S")]
    max_bandwidth_mbit_s: Option<NonZero<u32>>,
    /// Serve Prometheus metrics at this address, such as 127.0.0.1:9464
    #[arg(long = "metrics", value_name = "IP:PORT", value_parser = parse_address)]
    metrics_address: Option<SocketAddr>,
    /// Skip the test, for a machine whose connections do not come from its advertised IP address
    #[arg(long)]
    skip_reachability_test: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct JoinArguments {
    /// The file from `tiwa group admit`
    #[arg(value_name = "CREDENTIAL")]
    credential_path: Option<PathBuf>,
    /// For a founding peer: the file from `tiwa network found`
    #[arg(long = "network", value_name = "FILE")]
    network_path: Option<PathBuf>,
}

fn parse_address(text: &str) -> Result<SocketAddr, &'static str> {
    text.trim().parse().map_err(
        |_| "expected an IP address and a port, such as 203.0.113.7:8443 or [2001:db8::7]:8443",
    )
}

/// A peer that has passed every check, and has no file yet.
struct NewPeer {
    config: PeerConfig,
    seed: Secret,
    /// The current value of the advertised address.
    address: SocketAddr,
    network: Option<SignedGenesis>,
    is_tested: bool,
    traffic: Value,
}

impl PeerSettings {
    fn create_config(&self, is_ipv4: bool) -> Result<PeerConfig, UsageError> {
        let any_ip: IpAddr =
            if is_ipv4 { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let any_address = (any_ip, self.advertised_address.get_port()).into();
        let config = PeerConfig {
            advertised_address: Some(self.advertised_address.clone()),
            max_disk: Some(self.max_disk),
            max_monthly_traffic: self.max_monthly_traffic,
            max_bandwidth_mbit_s: self.max_bandwidth_mbit_s,
            metrics_address: self.metrics_address,
            ..PeerConfig::new(self.listen_address.unwrap_or(any_address))
        };
        config.check_values().map(|()| config).map_err(UsageError)
    }

    /// Fails on what no network can change, before any connection.
    fn check_locally(&self, config_path: &Path) -> Result<()> {
        let seed_path = self.create_config(true)?.resolve_paths(config_path).seed_file;
        for path in [config_path, &seed_path] {
            ensure!(!path.exists(), "{path:?} belongs to an existing peer; use another directory");
        }
        Ok(())
    }

    /// A founder has no `network`.
    async fn prepare_peer(
        &self,
        seed: Secret,
        network: Option<(SignedGenesis, Directory)>,
        session: &Session,
    ) -> Result<NewPeer> {
        let directory = network.as_ref().map(|(_, directory)| directory);
        let is_ipv4 = match (&self.advertised_address, self.listen_address) {
            (&AdvertisedAddress::Fixed(address), _) | (_, Some(address)) => address.is_ipv4(),
            _ => directory.is_none_or(|directory| {
                let address = (Ipv4Addr::UNSPECIFIED, 0).into();
                super::check_ip_version(address, super::iter_peer_addresses(directory)).is_ok()
            }),
        };
        let (config, client) = (self.create_config(is_ipv4)?, DirectoryClient::default());
        let PeerKeys { identity_key } = PeerKeys::from_seed(&seed);
        let address = match (config.get_advertised_address(), directory) {
            (AdvertisedAddress::Fixed(address), _) => address,
            (AdvertisedAddress::Host(host, port), _) => {
                (AdvertisedAddress::resolve_host(&host, port, is_ipv4).await)
                    .with_context(|| format!("cannot resolve {host}"))?[0]
            }
            (AdvertisedAddress::Detected(port), Some(directory)) => {
                let listen_ip = config.listen_address.ip();
                (client.detect_public_ip(directory, &identity_key, listen_ip).await?, port).into()
            }
            (AdvertisedAddress::Detected(_), None) => {
                let message = "a founding peer needs --advertise with an IP address or a host name";
                return Err(UsageError(message.to_owned()).into());
            }
        };
        let Some((mut network, directory)) = network else {
            let (network, is_tested, traffic) = (None, false, Value::Null);
            return Ok(NewPeer { config, seed, address, network, is_tested, traffic });
        };
        network.bootstrap_peers = list_bootstrap_peers(&directory);
        super::check_ip_version(address, super::iter_peer_addresses(&directory))?;
        let (traffic, is_tested) =
            (check_traffic(&config, &directory)?, !self.skip_reachability_test);
        if is_tested {
            (client.test_reachability(&directory, &identity_key, config.listen_address, address))
                .await
                .context("the reachability test failed, and no file was written")?;
            print_progress(&format!("A peer has connected to {address}."));
        }
        if !session.is_confirmed {
            ask_confirmation("Create the peer?")?;
        }
        Ok(NewPeer { config, seed, address, network: Some(network), is_tested, traffic })
    }
}

impl NewPeer {
    /// Creates the files that precede the configuration file, which marks a complete peer.
    fn create_directory(&self, config_path: &Path) -> Result<()> {
        let PeerConfig { data_dir, network_file, .. } =
            self.config.clone().resolve_paths(config_path);
        (DirBuilder::new().recursive(true).mode(0o700).create(&data_dir)).with_context(|| {
            format!("cannot create {data_dir:?}; use sudo, or another --config")
        })?;
        self.network.iter().try_for_each(|network| Ok(write_network_file(&network_file, network)?))
    }
}

/// Writes no file until every check has passed.
pub async fn create_peer(
    config_path: &Path,
    InitArguments { network_path, settings, .. }: InitArguments,
    session: &Session,
) -> Result<Report> {
    settings.check_locally(config_path)?;
    let network = match network_path.as_deref().map(read_network_file).transpose()? {
        Some(file) => {
            Some((file.clone(), DirectoryClient::default().fetch_directory(&file).await?))
        }
        None => None,
    };
    let peer = settings.prepare_peer(Secret::generate(&mut rand::rng()), network, session).await?;
    peer.create_directory(config_path)?;
    let identity_key = PeerKeys::from_seed(&peer.seed).identity_key.verifying_key();
    let request_path = config_path.with_file_name("join-request.toml");
    write_document(&request_path, &JoinRequest { identity_key, address: peer.address })?;
    peer.config.create(config_path, &peer.seed)?;
    print_progress(&format!(
        "Created {config_path:?}. Send {request_path:?} to your partner group, and confirm the \
         identity key to them over another channel."
    ));
    let json = json!({
        "identity_key": identity_key,
        "config_file": config_path.to_string_lossy(),
        "request_file": request_path.to_string_lossy(),
        "is_reachability_tested": peer.is_tested,
        "monthly_cover_bytes": peer.traffic,
    });
    Ok(Report { text: format!("Identity key: {}\n", hex::encode(identity_key.0)), json })
}

/// Creates a peer that can join. An existing peer keeps its key and its settings.
pub async fn join_with_code(
    config_path: &Path,
    SetupArguments { code, settings }: SetupArguments,
    session: &Session,
) -> Result<()> {
    let code =
        JoinCode::from_text(&read_invitation(code)?).map_err(|it| UsageError(it.to_string()))?;
    let existing = config_path.exists().then(|| PeerConfig::load(config_path)).transpose()?;
    let seed = match &existing {
        Some(config) => {
            ensure!(
                config.credential.is_none()
                    && read_network_file(&config.network_file)?.genesis.compute_network_id()
                        == code.network_id,
                "{config_path:?} belongs to a peer with a credential, or of another network; use \
                 another --config"
            );
            config.read_seed()?
        }
        None => settings.check_locally(config_path).map(|()| Secret::generate(&mut rand::rng()))?,
    };
    let PeerKeys { identity_key } = PeerKeys::from_seed(&seed);
    let client = DirectoryClient::default();
    let (network, latest) = client.fetch_network(code.network_id, &code.addresses).await?;
    let directory = client.fetch_peer_tables(&network.verify()?, &latest).await?;
    let ticket = code.sign_ticket(&identity_key.verifying_key());
    check_ticket(&directory, &identity_key, ticket)?;
    if existing.is_some() {
        print_progress(&format!("{config_path:?} exists, and keeps its settings."));
        return Ok(PeerConfig::store_join_ticket(config_path, ticket)?);
    }
    let mut peer = settings.prepare_peer(seed, Some((network, directory)), session).await?;
    peer.config.join_ticket = Some(ticket);
    peer.create_directory(config_path)?;
    peer.config.create(config_path, &peer.seed)?;
    print_progress(&format!("Created {config_path:?}."));
    Ok(())
}

fn check_ticket(
    directory: &Directory,
    identity_key: &SigningKey,
    ticket: JoinTicket,
) -> Result<()> {
    check_group(directory, ticket.group, identity_key)?;
    let announcement = StatementKind::AnnounceWithTicket(UNUSED_ONION_KEY, UNUSED_ADDRESS, ticket);
    check_announcement(directory, identity_key, announcement)
        .context("the network refuses the join code, and no file was written")?;
    let group = &directory.groups()[usize::from(ticket.group.0)];
    print_progress(&format!("The code is of the group {:?}.", group.name));
    Ok(())
}

fn check_group(directory: &Directory, group_id: GroupId, identity_key: &SigningKey) -> Result<()> {
    match find_other_group(directory, group_id, identity_key.verifying_key()) {
        Some(name) => anyhow::bail!(
            "this peer belongs to the group {name:?}; to join another, create a peer in a new \
             directory"
        ),
        None => Ok(()),
    }
}

/// Only validates `announcement`. The daemon sends its own, and waits for the rate of joins.
fn check_announcement(
    directory: &Directory,
    identity_key: &SigningKey,
    announcement: StatementKind,
) -> Result<(), EntryError> {
    let entry = Entry::Statement(Statement::sign(directory, announcement, identity_key));
    match directory.validate_entry(&entry) {
        Err(error @ EntryError::JoinRateExceeded { .. }) => {
            print_progress(&format!("Note: {error}."));
            Ok(())
        }
        result => result,
    }
}

/// Prints the cover traffic, checks the cap against it, and returns it as JSON.
fn check_traffic(config: &PeerConfig, directory: &Directory) -> Result<Value> {
    let ([lowest, highest], current) = (directory.get_link_rate_range(), directory.link_rate());
    let estimate = TrafficEstimate::new(directory);
    let relay = estimate.with_class(PeerClass::Relay);
    print_progress(&format!(
        "Network ID: {:?}\nLeaves and relays send and receive cover traffic at all times. The link rate is\n  \
         now:      {}\n  at least: {}\n  at most:  {}\n\
         A volunteer is a leaf, unless too few designated machines can relay. With caps under {} Mbit/s or\n\
         {} GB a month, it relays only if no other peer can. A standby sends as a leaf until it\n\
         replaces a relay. A guard sends no cover, and forwards its clients' traffic.\n\
         Repair and the directory add to every role's traffic.",
        directory.network_id(),
        describe_link_rate(directory, current),
        describe_link_rate(directory, lowest),
        describe_link_rate(directory, highest),
        relay.compute_min_bandwidth_cap(),
        relay.compute_min_traffic_cap().as_gb().ceil(),
    ));
    let min_bandwidth = estimate.compute_min_bandwidth_cap();
    ensure!(
        config.max_bandwidth_mbit_s.is_none_or(|cap| cap.get() >= min_bandwidth),
        "max_bandwidth_mbit_s is too low for this network, which needs at least {min_bandwidth}"
    );
    let min_cap = estimate.compute_min_traffic_cap();
    ensure!(
        config.max_monthly_traffic.is_none_or(|cap| cap >= min_cap),
        "max_monthly_traffic is too low for this network, which needs at least {} GB",
        min_cap.as_gb().ceil()
    );
    let describe_traffic = |estimate: TrafficEstimate| {
        let [current, lowest, highest] = [current, lowest, highest]
            .map(|level| estimate.compute_monthly_traffic(level).as_u64());
        json!({ "current": current, "lowest": lowest, "highest": highest })
    };
    let mut traffic = describe_traffic(estimate);
    traffic["leaf"] = describe_traffic(estimate.with_class(PeerClass::Leaf));
    traffic["relay"] = describe_traffic(relay);
    Ok(traffic)
}

pub async fn join_network(config_path: &Path, arguments: JoinArguments) -> Result<Report> {
    let config = PeerConfig::load(config_path)?;
    let traffic = match arguments.credential_path {
        Some(path) => store_credential(config_path, &config, &path).await?,
        None => store_genesis(&config, &arguments.network_path.context("--network is missing")?)?,
    };
    print_progress("Start the peer with `tiwa peer run`, or `systemctl enable --now tiwa-peer`.");
    Ok(Report::from_json(json!({ "monthly_cover_bytes": traffic })))
}

async fn store_credential(config_path: &Path, config: &PeerConfig, path: &Path) -> Result<Value> {
    let issued: IssuedCredential = read_document(path)?;
    let identity_key = config.read_identity_key()?;
    ensure!(
        issued.identity_key == identity_key.verifying_key(),
        "{path:?} is for another peer; send this peer's join-request.toml to the group"
    );
    let network = read_network_file(&config.network_file)?;
    let directory = DirectoryClient::default().fetch_peer_directory(&network).await?;
    ensure!(issued.network_id == directory.network_id(), "{path:?} is for another network");
    check_group(&directory, issued.credential.group, &identity_key)?;
    let announcement = StatementKind::Announce {
        onion_key: UNUSED_ONION_KEY,
        address: UNUSED_ADDRESS,
        credential: Some(issued.credential),
    };
    check_announcement(&directory, &identity_key, announcement)
        .with_context(|| format!("the network refuses {path:?}"))?;
    let traffic = check_traffic(config, &directory)?;
    PeerConfig::store_credential(config_path, issued.credential)?;
    Ok(traffic)
}

fn store_genesis(config: &PeerConfig, path: &Path) -> Result<Value> {
    let network = read_network_file(path)?;
    let genesis = network.verify()?;
    ensure!(
        genesis.find_peer(&config.read_identity_key()?.verifying_key()).is_some(),
        "{path:?} does not list this peer as a founder; copy it to {:?}, and join with a \
         credential from `tiwa group admit`",
        config.network_file
    );
    let traffic = check_traffic(config, &genesis)?;
    write_network_file(&config.network_file, &network)?;
    Ok(traffic)
}
