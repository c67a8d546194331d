//! `tiwa peer init` and `tiwa peer join`.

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
use tiwa_crypto::{onion::OnionSecretKey, secret::Secret};
use tiwa_peer::{PeerConfig, TrafficEstimate, read_network_file, write_network_file};
use tiwa_protocol::directory::{
    Directory, Entry, EntryError, PeerClass, PeerKeys, Statement, StatementKind,
};

use super::{
    admission::find_other_group,
    describe_link_rate,
    documents::{IssuedCredential, JoinRequest, read_document, write_document},
    network::list_bootstrap_peers,
};
use crate::commands::{
    failure::UsageError,
    input::ask_confirmation,
    output::{Report, print_progress},
    session::Session,
};
use crate::directory_client::DirectoryClient;

#[derive(clap::Args)]
pub struct InitArguments {
    /// The network.toml of the network to join
    #[arg(long = "network", value_name = "FILE", required_unless_present = "founding")]
    network_path: Option<PathBuf>,
    /// Create a founding peer of a network that does not exist yet; nothing is tested
    #[arg(long, conflicts_with = "network_path")]
    founding: bool,
    /// The public IP address and port (TCP and UDP) to which other peers connect
    #[arg(long = "advertise", value_name = "IP:PORT", value_parser = parse_address)]
    advertised_address: SocketAddr,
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
    text.trim().parse().map_err(|_| {
        "expected an IP address and a port, such as 203.0.113.7:8443 or [2001:db8::7]:8443; host \
         names are not supported"
    })
}

/// Writes no file until every check has passed.
pub async fn create_peer(
    config_path: &Path,
    arguments: InitArguments,
    session: &Session,
) -> Result<Report> {
    let address = arguments.advertised_address;
    let any_ip: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let config = PeerConfig {
        advertised_address: Some(address),
        max_disk: Some(arguments.max_disk),
        max_monthly_traffic: arguments.max_monthly_traffic,
        max_bandwidth_mbit_s: arguments.max_bandwidth_mbit_s,
        metrics_address: arguments.metrics_address,
        ..PeerConfig::new(arguments.listen_address.unwrap_or((any_ip, address.port()).into()))
    };
    config.check_values().map_err(UsageError)?;
    let resolved = config.clone().resolve_paths(config_path);
    for path in [config_path, &resolved.seed_file] {
        ensure!(!path.exists(), "{path:?} belongs to an existing peer; use another directory");
    }
    let seed = Secret::generate(&mut rand::rng());
    let PeerKeys { identity_key } = PeerKeys::from_seed(&seed);

    let mut network = arguments.network_path.as_deref().map(read_network_file).transpose()?;
    let is_tested = network.is_some() && !arguments.skip_reachability_test;
    let mut traffic = Value::Null;
    if let Some(network) = &mut network {
        let client = DirectoryClient::default();
        let directory = client.fetch_directory(network).await?;
        network.bootstrap_peers = list_bootstrap_peers(&directory);
        super::check_ip_version(address, super::iter_peer_addresses(&directory))?;
        traffic = check_traffic(&config, &directory)?;
        if is_tested {
            (client.test_reachability(&directory, &identity_key, config.listen_address, address))
                .await
                .context("the reachability test failed, and no file was written")?;
            print_progress(&format!("A peer has connected to {address}."));
        }
        if !session.is_confirmed {
            ask_confirmation("Create the peer?")?;
        }
    }

    (DirBuilder::new().recursive(true).mode(0o700).create(&resolved.data_dir))
        .with_context(|| format!("cannot create {:?}; pass another --config", resolved.data_dir))?;
    if let Some(network) = &network {
        write_network_file(&resolved.network_file, network)?;
    }
    let request = JoinRequest { identity_key: identity_key.verifying_key(), address };
    let request_path = config_path.with_file_name("join-request.toml");
    write_document(&request_path, &request)?;
    config.create(config_path, &seed)?;
    print_progress(&format!(
        "Created {config_path:?}. Send {request_path:?} to your partner group, and confirm the \
         identity key to them over another channel."
    ));
    let json = json!({
        "identity_key": request.identity_key,
        "config_file": config_path.to_string_lossy(),
        "request_file": request_path.to_string_lossy(),
        "is_reachability_tested": is_tested,
        "monthly_cover_bytes": traffic,
    });
    Ok(Report { text: format!("Identity key: {}\n", hex::encode(request.identity_key.0)), json })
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
    if let Some(name) = find_other_group(&directory, issued.credential.group, issued.identity_key) {
        anyhow::bail!(
            "this peer belongs to the group {name:?}; to join another, run `tiwa peer init` in a \
             new directory"
        );
    }
    // The announcement is only validated. The daemon sends its own.
    let announcement = StatementKind::Announce {
        onion_key: OnionSecretKey::from_secret(&Secret::generate(&mut rand::rng())).public_key(),
        address: config.get_advertised_address(),
        credential: Some(issued.credential),
    };
    let entry = Entry::Statement(Statement::sign(&directory, announcement, &identity_key));
    match directory.validate_entry(&entry) {
        Err(error @ EntryError::JoinRateExceeded { .. }) => {
            print_progress(&format!("Note: {error}."))
        }
        result => result.with_context(|| format!("the network refuses {path:?}"))?,
    }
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
