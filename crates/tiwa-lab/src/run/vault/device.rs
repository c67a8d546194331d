//! Devices that run each task as a new process does: with a new connection, on state from the disk.

use std::{
    cell::{Cell, RefCell},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tiwa_client::{Invitation, Secret, Vault, vault::SignedGenesis};
use tokio::time::{Instant, sleep};

use super::report::{Sample, VaultReport};
use crate::{
    emulator::{AccessLimits, Emulator},
    workload::NetworkConditions,
};

const PASSPHRASE: &str = "laboratory passphrase";
const MOBILE_ROUND_TRIP_MS: f64 = 600.0;
/// The packets that follow the end of a task count for it if they are sent within this time.
const DRAIN_DELAY: Duration = Duration::from_millis(300);

/// A device's link to the network.
#[derive(Clone, Copy)]
pub struct Link {
    name: &'static str,
    limits: AccessLimits,
}

impl Link {
    pub const REFERENCE: Self = Self {
        name: "50 Mbit/s",
        limits: AccessLimits {
            extra_round_trip_ms: 0.0,
            loss_percent: 0.0,
            mbit_per_s: Some(50.0),
        },
    };

    pub fn build_mobile(network: NetworkConditions) -> Self {
        let extra_round_trip_ms = (MOBILE_ROUND_TRIP_MS - network.round_trip_ms).max(0.0);
        let limits =
            AccessLimits { extra_round_trip_ms, loss_percent: 0.0, mbit_per_s: Some(0.384) };
        Self { name: "384 kbit/s", limits }
    }
}

/// The network, and what has been measured on it.
pub struct Bench<'a> {
    pub genesis: SignedGenesis,
    pub invitation: Option<Invitation>,
    /// `None` if the cluster runs elsewhere.
    pub emulator: Option<&'a Emulator>,
    pub directory: &'a Path,
    pub links: Vec<Link>,
    pub repeat_count: usize,
    pub scale: f64,
    pub report: RefCell<VaultReport>,
}

pub struct Device<'a> {
    bench: &'a Bench<'a>,
    seed: Secret,
    /// Holds the state and the user's files.
    directory: PathBuf,
    link: Cell<Link>,
}

impl Bench<'_> {
    pub fn apply_scale(&self, count: usize) -> usize {
        (count as f64 * self.scale).ceil() as usize
    }

    /// Returns the link of each run of a short task, with the run's number.
    pub fn iter_runs(&self) -> impl Iterator<Item = (usize, Link)> {
        self.links.iter().flat_map(|&link| std::iter::repeat_n(link, self.repeat_count)).enumerate()
    }

    pub fn create_owner(&self) -> Result<Device<'_>> {
        self.create_device(Secret::generate(&mut rand::rng()))
    }

    fn create_device(&self, seed: Secret) -> Result<Device<'_>> {
        let directory = self.directory.join(format!("device-{:016x}", rand::random::<u64>()));
        std::fs::create_dir(&directory)?;
        Vault::create(&directory.join("home"), PASSPHRASE, &self.genesis, seed.clone())?;
        Ok(Device { bench: self, seed, directory, link: Cell::new(Link::REFERENCE) })
    }
}

impl<'a> Device<'a> {
    /// Returns a blank device of the same owner, on the same link.
    pub fn add_device(&self) -> Result<Self> {
        Ok(Self { link: self.link.clone(), ..self.bench.create_device(self.seed.clone())? })
    }

    pub fn set_link(&self, link: Link) {
        self.link.set(link);
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.join(relative_path)
    }

    /// Fetches tokens until the device has `token_count`, if the network requires them. It is not timed.
    pub async fn refill_tokens(&self, token_count: usize) -> Result<()> {
        let vault = self.open_vault(Link::REFERENCE)?;
        self.bench.invitation.iter().try_for_each(|it| vault.add_invitation(&it.to_code()))?;
        let balance = vault.refill_tokens_to(token_count).await.context("cannot fetch tokens")?;
        ensure!(
            !balance.is_required || balance.available_count >= token_count,
            "the next task needs {token_count} storage tokens, but has {}; pass a larger --invite",
            balance.available_count
        );
        Ok(vault.close().await?)
    }

    /// Runs `call`, and adds its cost to the report under `task`. Unlocking the state is not timed.
    pub async fn measure_task<T>(
        &self,
        task: &str,
        call: impl AsyncFnOnce(&Vault) -> Result<T>,
    ) -> Result<T> {
        let (link, emulator) = (self.link.get(), self.bench.emulator);
        let vault = self.open_vault(link)?;
        let count_bytes = || emulator.map(Emulator::count_client_bytes);
        let count_tokens = || vault.get_token_balance().map(|it| it.available_count as u64);
        let (earlier_bytes, earlier_tokens) = (count_bytes(), count_tokens()?);
        let started_at = Instant::now();
        let output = Box::pin(call(&vault)).await;
        let output =
            output.with_context(|| format!("the task {task:?} failed at {}", link.name))?;
        vault.close().await?;
        let duration_ms = started_at.elapsed().as_millis() as u64;
        let token_count = earlier_tokens.saturating_sub(count_tokens()?);
        drop(vault);
        sleep(DRAIN_DELAY).await;
        let link_bytes = count_bytes().zip(earlier_bytes).map(|(later, earlier)| later - earlier);
        eprintln!("{task}, {}: {duration_ms} ms, {} bytes", link.name, link_bytes.unwrap_or(0));
        let sample = Sample { duration_ms, link_bytes, token_count };
        self.bench.report.borrow_mut().add_sample(task, link.name, sample);
        Ok(output)
    }

    fn open_vault(&self, link: Link) -> Result<Vault> {
        self.bench.emulator.inspect(|emulator| emulator.set_client_link(link.limits));
        Ok(Vault::open(&self.get_path("home"), PASSPHRASE)?.with_consent_handler(|_| true))
    }
}
