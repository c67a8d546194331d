//! Keeps the announced address current, and reports one that is not this machine's.
//!
//! One random peer says from which IP address this peer's connections come. The authorities must
//! confirm an unexpected one before it is announced, or one liar could route a guard's clients
//! through its own machine.

use std::{
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use rand::seq::IteratorRandom;
use tiwa_protocol::directory::{Directory, PeerStatus};
use tokio::time::{Instant, sleep};

use crate::{
    AdvertisedAddress,
    daemon::PeerContext,
    dial_back::{confirm_source_ip, fetch_source_ip},
    directory_driver::DirectoryCommand,
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Between checks of an address that can change, unless the peer is disconnected.
const DYNAMIC_CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// The same for a fixed address.
const FIXED_CHECK_INTERVAL: Duration = Duration::from_secs(300);
/// After this long without a listing, a link or an epoch, a check is due.
const DISCONNECTION_THRESHOLD: Duration = Duration::from_secs(6);
/// Between checks while that lasts.
const DISCONNECTED_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// This many random peers must agree on an address that only causes a warning.
const WARNING_SAMPLE_COUNT: usize = 3;

pub(crate) struct AddressMonitor<'a> {
    context: &'a PeerContext,
    setting: AdvertisedAddress,
    address: Option<SocketAddr>,
    /// The latest IP address that was confirmed, or that a peer saw as expected.
    source_ip: Option<IpAddr>,
    /// Whether connections have ever come from the advertised IP address. Those of a machine with
    /// several addresses never do.
    has_matched: bool,
}

impl<'a> AddressMonitor<'a> {
    pub fn new(context: &'a PeerContext) -> Self {
        let setting = context.config.get_advertised_address();
        let address = Some(setting.get_initial_address()).filter(|it| !it.ip().is_unspecified());
        context.status.update_status(|status| status.address = address);
        Self { context, setting, address, source_ip: None, has_matched: false }
    }

    pub async fn run(mut self) -> ! {
        let (mut checked_at, mut connected_at, mut epoch) = (Instant::now(), Instant::now(), 0);
        loop {
            let (latest_epoch, is_connected) = (self.context.status)
                .update_status(|it| (it.epoch, it.peer_id.is_some() && it.is_connected));
            if std::mem::replace(&mut epoch, latest_epoch) != latest_epoch && is_connected {
                connected_at = Instant::now();
            }
            let is_disconnected = connected_at.elapsed() >= DISCONNECTION_THRESHOLD;
            let has_fault = self.context.status.update_status(|it| it.address_fault.is_some());
            let interval = match self.setting {
                _ if self.address.is_none() => Duration::ZERO,
                _ if is_disconnected || has_fault => DISCONNECTED_CHECK_INTERVAL,
                AdvertisedAddress::Fixed(_) => FIXED_CHECK_INTERVAL,
                _ => DYNAMIC_CHECK_INTERVAL,
            };
            if checked_at.elapsed() >= interval && !self.context.status.watchdog.is_withdrawn() {
                let fault = self.check_address(is_disconnected).await.err();
                self.publish_fault(fault);
                checked_at = Instant::now();
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Announces the current address, and fails with the reason why other peers may not reach it.
    async fn check_address(&mut self, is_disconnected: bool) -> Result<(), String> {
        let directory = self.context.view.borrow().directory.clone();
        let result = self.find_address(&directory).await;
        // A peer that cannot determine its address is most likely still at the listed one.
        let listed = self.find_listed_address(&directory);
        if let Some(address) = result.clone().ok().or(self.address).or(listed) {
            self.announce_address(address).await;
        }
        let address = result?;
        if !matches!(self.setting, AdvertisedAddress::Detected(_)) {
            self.update_source_ip(&directory).await;
        }
        let Some(source_ip) = self.source_ip else { return Ok(()) };
        let is_match = source_ip == address.ip().to_canonical();
        self.has_matched |= is_match;
        // Between the peers of one machine, the source address says nothing.
        if is_match || source_ip.is_loopback() || !(self.has_matched || is_disconnected) {
            return Ok(());
        }
        Err(format!(
            "this machine's connections come from {source_ip}, but its advertised address is \
             {address}; if its public address has changed, {}, or set advertised_address to \
             \"auto:{}\" and restart the peer",
            match &self.setting {
                AdvertisedAddress::Host(host, _) => format!("update the DNS record of {host}"),
                _ => "correct peer.toml".to_owned(),
            },
            address.port()
        ))
    }

    async fn find_address(&mut self, directory: &Directory) -> Result<SocketAddr, String> {
        match self.setting.clone() {
            AdvertisedAddress::Fixed(address) => Ok(address),
            AdvertisedAddress::Host(host, port) => {
                let is_ipv4 = self.context.config.listen_address.is_ipv4();
                let addresses = (AdvertisedAddress::resolve_host(&host, port, is_ipv4).await)
                    .map_err(|error| {
                        format!("cannot resolve the advertised address {host}: {error}")
                    })?;
                Ok(self.address.filter(|it| addresses.contains(it)).unwrap_or(addresses[0]))
            }
            AdvertisedAddress::Detected(port) => {
                self.update_source_ip(directory).await;
                let reason = "too few authorities have reported this machine's public address";
                self.source_ip.map(|ip| (ip, port).into()).ok_or_else(|| reason.to_owned())
            }
        }
    }

    async fn announce_address(&mut self, address: SocketAddr) {
        if self.address.replace(address) != Some(address) {
            tracing::info!(%address, "announcing the public address");
            self.context.status.update_status(|status| status.address = Some(address));
            // This fails only while the process is ending.
            let _ =
                self.context.directory_commands.send(DirectoryCommand::SetAddress(address)).await;
        }
    }

    fn find_listed_address(&self, directory: &Directory) -> Option<SocketAddr> {
        let (_, peer) = directory.find_known_peer(&self.context.identity_key.verifying_key())?;
        Some((peer.address.ip(), self.setting.get_port()).into())
    }

    async fn update_source_ip(&mut self, directory: &Directory) {
        let (connector, own_key) =
            (&self.context.connector, self.context.identity_key.verifying_key());
        let ask_random_peer = async || {
            let peer = (directory.iter_peers().map(|(_, peer)| peer))
                .filter(|peer| peer.status == PeerStatus::Active && peer.identity_key != own_key)
                .choose(&mut rand::rng())?;
            fetch_source_ip(connector, peer.address, peer.identity_key).await
        };
        let address = self.address.or(self.find_listed_address(directory));
        let expected_ip = self.source_ip.or(address.map(|it| it.ip().to_canonical()));
        let observed_ip = ask_random_peer().await;
        let confirmed_ip = match (observed_ip, &self.setting) {
            (Some(_), _) if observed_ip == expected_ip => observed_ip,
            // In a mass failure, this keeps all peers from turning to the authorities.
            (None, _) if self.source_ip.is_some() => None,
            (_, AdvertisedAddress::Detected(_)) => {
                confirm_source_ip(connector, directory, own_key).await
            }
            _ => {
                let mut agreed_ip = observed_ip;
                for _ in 1..WARNING_SAMPLE_COUNT {
                    if agreed_ip.is_some() && ask_random_peer().await != agreed_ip {
                        agreed_ip = None;
                    }
                }
                agreed_ip
            }
        };
        self.source_ip = confirmed_ip.or(self.source_ip);
    }

    fn publish_fault(&self, fault: Option<String>) {
        self.context.status.update_status(|status| {
            if let Some(fault) = fault.as_ref().filter(|_| status.address_fault != fault) {
                tracing::warn!("{fault}");
            }
            status.address_fault = fault;
        });
    }
}
