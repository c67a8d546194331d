//! Set-up, unlock, lock and wipe.

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json};
use tiwa_client::{
    Secret, Vault, parse_proxy,
    vault::{CheckInWords, SignedGenesis, parse_recovery_phrase},
};
use tokio::{
    sync::{Mutex, Notify, watch},
    task::{JoinSet, spawn_blocking},
    time::timeout,
};

use super::{
    check_in::run_key_check_in,
    idle::{self, ActivityTime, create_watcher, run_watcher},
    presence::PagePresence,
    unlocked::{LockedError, UnlockedVault},
};
use crate::commands::{
    profile::SecretText,
    reminders::remove_service,
    tokens::{check_invitation, redeem_invitation},
};

const WIPE_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A stopping server waits this long for the pages to read its last status.
const LAST_STATUS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
#[serde(tag = "method", rename_all = "snake_case")]
pub enum DeviceCall {
    SetUp(SetupRequest),
    Unlock { passphrase: SecretText, proxy: Option<String> },
    Lock,
    Wipe,
    Quit,
    ClosePage,
    ReportActivity,
}

#[derive(Deserialize)]
pub struct SetupRequest {
    network_toml: String,
    passphrase: SecretText,
    recovery_phrase: Option<SecretText>,
    invitation: Option<SecretText>,
    proxy: Option<String>,
}

#[derive(Deserialize)]
pub struct GuestRequest {
    network_toml: String,
    key: SecretText,
    proxy: Option<String>,
}

/// `None` keeps the stored proxy, and `Some(None)` connects directly.
type ProxyChoice = Option<Option<SocketAddr>>;

pub struct Device {
    state_directory: PathBuf,
    output_directory: PathBuf,
    proxy_argument: ProxyChoice,
    /// Held during each change of state, which also limits Argon2id to one run at a time.
    unlocked: Mutex<Option<Arc<UnlockedVault>>>,
    /// What every open page shows: `Status` in `page/types.js`.
    pub status: watch::Sender<Value>,
    /// Locked vaults that still wait for the network. They must not delay an unlock or a wipe.
    closing_vaults: Mutex<JoinSet<()>>,
    /// Has the task of [`run_watcher`] while the vault is locked for being idle.
    watcher: Mutex<JoinSet<()>>,
    last_activity: watch::Sender<ActivityTime>,
    pub pages: PagePresence,
    /// A secret that pages only receive. It tells them that no other program has taken the port.
    pub server_id: String,
    pub quit_request: Notify,
}

impl Device {
    pub fn new(
        state_directory: PathBuf,
        output_directory: PathBuf,
        proxy_argument: ProxyChoice,
    ) -> Self {
        let device = Self {
            state_directory,
            output_directory,
            proxy_argument,
            unlocked: Mutex::default(),
            status: watch::Sender::default(),
            closing_vaults: Mutex::default(),
            watcher: Mutex::default(),
            last_activity: watch::Sender::new(ActivityTime::now()),
            pages: PagePresence::default(),
            server_id: hex::encode(rand::random::<[u8; 16]>()),
            quit_request: Notify::new(),
        };
        device.publish_locked_status();
        device
    }

    pub async fn get_unlocked(&self) -> Result<Arc<UnlockedVault>, LockedError> {
        self.unlocked.lock().await.clone().ok_or(LockedError)
    }

    /// Checks in with a key on a device without a state, and stores nothing.
    pub async fn check_in_as_guest(&self, request: GuestRequest) -> Result<Value> {
        let GuestRequest { network_toml, key, proxy } = request;
        ensure!(!Vault::exists(&self.state_directory), "unlock Tiwa, so that its proxy applies");
        let proxy = self.parse_new_proxy(proxy.as_deref())?.or(self.proxy_argument).flatten();
        let seed = CheckInWords::parse(&key.0)?.derive_guest_seed();
        let vault = Vault::create_ephemeral(&SignedGenesis::from_toml(&network_toml)?, seed)?;
        run_key_check_in(&vault.with_proxy(proxy), &key.0).await
    }

    pub async fn lock_vault(&self) {
        self.run_call(DeviceCall::Lock).await.expect("locking cannot fail");
    }

    pub async fn shut_down(&self) {
        let mut unlocked = self.unlocked.lock().await;
        self.close_vault(&mut unlocked).await;
        self.status.send_replace(json!({ "state": "stopped" }));
        let _ = timeout(LAST_STATUS_TIMEOUT, self.pages.wait_until_disconnected()).await;
        let mut closing_vaults = self.closing_vaults.lock().await;
        while closing_vaults.join_next().await.is_some() {}
    }

    pub async fn run_call(&self, call: DeviceCall) -> Result<()> {
        let mut unlocked = self.unlocked.lock().await;
        let result = self.change_state(&mut unlocked, call).await;
        // After a failure too, since another process may have created or wiped the state.
        if unlocked.is_none() {
            self.publish_locked_status();
        }
        result
    }

    async fn change_state(
        &self,
        unlocked: &mut Option<Arc<UnlockedVault>>,
        call: DeviceCall,
    ) -> Result<()> {
        let is_opening = matches!(call, DeviceCall::SetUp(_) | DeviceCall::Unlock { .. });
        ensure!(!is_opening || unlocked.is_none(), "Tiwa is already unlocked");
        match call {
            DeviceCall::SetUp(request) => *unlocked = Some(self.create_vault(request).await?),
            DeviceCall::Unlock { passphrase, proxy } => {
                let proxy = self.parse_new_proxy(proxy.as_deref())?;
                let directory = self.state_directory.clone();
                let vault =
                    spawn_blocking(move || Vault::open(&directory, &passphrase.0)).await??;
                let vault = self.apply_proxy(vault, proxy)?;
                self.stop_watcher().await;
                *unlocked = Some(self.start_vault(vault));
            }
            DeviceCall::Lock => self.close_vault(unlocked).await,
            DeviceCall::Wipe => {
                if let Some(unlocked) = unlocked.take() {
                    unlocked.stop_tasks().await;
                }
                self.closing_vaults.lock().await.shutdown().await;
                self.stop_watcher().await;
                let result = Vault::wipe(&self.state_directory);
                let service_result = remove_service(&self.state_directory);
                result?;
                service_result?;
            }
            DeviceCall::Quit => self.quit_request.notify_one(),
            DeviceCall::ClosePage => self.pages.record_closing(),
            DeviceCall::ReportActivity => _ = self.last_activity.send_replace(ActivityTime::now()),
        }
        Ok(())
    }

    /// Validates every field before it writes anything.
    async fn create_vault(&self, request: SetupRequest) -> Result<Arc<UnlockedVault>> {
        let SetupRequest { network_toml, passphrase, recovery_phrase, invitation, proxy } = request;
        let genesis = SignedGenesis::from_toml(&network_toml)?;
        let proxy = self.parse_new_proxy(proxy.as_deref())?;
        let recovered_seed =
            recovery_phrase.map(|text| parse_recovery_phrase(&text.0)).transpose()?;
        invitation.iter().try_for_each(|code| check_invitation(&code.0))?;

        let seed = recovered_seed.clone().unwrap_or_else(|| Secret::generate(&mut rand::rng()));
        let directory = self.state_directory.clone();
        let proxy = proxy.or(self.proxy_argument).flatten();
        let vault = spawn_blocking(move || {
            Vault::create_with_proxy(&directory, &passphrase.0, &genesis, seed, proxy)
        })
        .await??;
        recovered_seed.iter().try_for_each(|seed| vault.confirm_phrase(seed))?;
        let unlocked = self.start_vault(self.apply_proxy(vault, None)?);
        // The page can check in while these run.
        if recovered_seed.is_some() {
            unlocked.spawn_task(|unlocked| async move {
                Ok(unlocked.vault.recover_records().await.map(drop)?)
            });
        }
        if let Some(code) = invitation {
            unlocked.spawn_task(|unlocked| async move {
                let result = redeem_invitation(&unlocked.vault, &code.0).await;
                unlocked.publish_invitation_failure(result.err());
                Ok(())
            });
        }
        Ok(unlocked)
    }

    /// Refuses a proxy that differs from `--proxy`, since using either would bypass the other.
    fn parse_new_proxy(&self, text: Option<&str>) -> Result<ProxyChoice> {
        let new_proxy = text.map(parse_proxy).transpose()?;
        ensure!(
            new_proxy.zip(self.proxy_argument).is_none_or(|(new, argument)| new == argument),
            "Tiwa was started with another proxy, by --proxy or TIWA_PROXY; leave the proxy \
             empty, or start Tiwa without that setting"
        );
        Ok(new_proxy)
    }

    /// Stores `new_proxy`, if it is given. With `--proxy`, the result ignores the stored proxy.
    fn apply_proxy(&self, vault: Vault, new_proxy: ProxyChoice) -> Result<Vault> {
        if let Some(proxy) = new_proxy {
            vault.clone().with_proxy(proxy).store_proxy()?;
        }
        Ok(self.proxy_argument.into_iter().fold(vault, Vault::with_proxy))
    }

    fn start_vault(&self, vault: Vault) -> Arc<UnlockedVault> {
        self.last_activity.send_replace(ActivityTime::now());
        UnlockedVault::start(vault, self.output_directory.clone(), self.status.clone())
    }

    async fn close_vault(&self, unlocked: &mut Option<Arc<UnlockedVault>>) {
        self.stop_watcher().await;
        let Some(unlocked) = unlocked.take() else { return };
        unlocked.stop_tasks().await;
        let mut closing_vaults = self.closing_vaults.lock().await;
        while closing_vaults.try_join_next().is_some() {}
        // An error only loses the directory checkpoint, which is a cache.
        closing_vaults.spawn(async move { drop(unlocked.vault.close().await) });
    }

    async fn stop_watcher(&self) {
        self.watcher.lock().await.shutdown().await;
        self.status.send_if_modified(|status| !status[idle::STATUS_FIELD].take().is_null());
    }

    fn publish_locked_status(&self) {
        let watch = self.status.borrow()[idle::STATUS_FIELD].clone();
        let state = if Vault::exists(&self.state_directory) { "locked" } else { "uninitialized" };
        let has_unconfirmed_phrase = Vault::has_unconfirmed_phrase(&self.state_directory);
        self.status.send_replace(
            json!({ "state": state, "has_unconfirmed_phrase": has_unconfirmed_phrase, idle::STATUS_FIELD: watch }),
        );
    }

    /// Replaces the vault with a watcher whenever the owner has been inactive for `timeout`.
    pub async fn lock_when_idle(&self, timeout: Duration) {
        loop {
            tokio::time::sleep(WIPE_POLL_INTERVAL).await;
            let mut unlocked = self.unlocked.lock().await;
            let Some(current) = unlocked.as_ref() else { continue };
            if current.is_busy() {
                self.last_activity.send_replace(ActivityTime::now());
            } else if self.last_activity.borrow().elapsed() >= timeout {
                // After an error the vault is locked all the same, and the page says that nothing is watched.
                let watcher = create_watcher(&current.vault);
                self.close_vault(&mut unlocked).await;
                self.publish_locked_status();
                if let Ok(watcher) = watcher {
                    self.watcher.lock().await.spawn(run_watcher(watcher, self.status.clone()));
                }
            }
        }
    }

    /// Locks the vault whenever `tiwa wipe` has erased its state, since it still holds the keys. After
    /// the page's own switch to a new phrase, it unlocks the new vault instead.
    pub async fn lock_after_external_wipe(&self) {
        loop {
            tokio::time::sleep(WIPE_POLL_INTERVAL).await;
            let mut unlocked = self.unlocked.lock().await;
            if let Some(wiped) = unlocked.take_if(|unlocked| unlocked.vault.is_wiped()) {
                wiped.stop_tasks().await;
                let replacement = wiped.lock_operations().replacement.take();
                *unlocked = replacement.map(|vault| self.start_vault(vault));
                if unlocked.is_none() {
                    self.publish_locked_status();
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::cluster::{LOCAL_LINK_RATE, generate_network};

    use super::*;

    #[tokio::test]
    async fn proxy_argument_outlasts_an_unlock_and_a_stored_proxy() {
        let addresses =
            Vec::from_iter((1..=16).map(|port| SocketAddr::from(([127, 0, 0, 1], port))));
        let network = generate_network(&addresses, LOCAL_LINK_RATE, Some(1), &mut rand::rng());
        let (directory, seed) = (tempfile::tempdir().unwrap(), Secret::from_bytes([1; 32]));
        let home = directory.path().join("home");
        let vault = Vault::create(&home, "test passphrase", &network.genesis, seed).unwrap();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = listener.local_addr().unwrap();
        let device = Device::new(home, directory.path().join("output"), Some(Some(proxy)));
        let unlock_vault = |proxy: &str| {
            let call =
                json!({ "method": "unlock", "passphrase": "test passphrase", "proxy": proxy });
            device.run_call(serde_json::from_value(call).unwrap())
        };
        assert!(unlock_vault("none").await.is_err());
        unlock_vault(&proxy.to_string()).await.unwrap();
        vault.with_proxy(None).store_proxy().unwrap();
        assert_eq!(device.get_unlocked().await.unwrap().vault.network().proxy(), Some(proxy));
    }

    #[tokio::test]
    async fn vault_is_locked_if_a_new_state_follows_a_wipe() {
        let addresses =
            Vec::from_iter((1..=16).map(|port| SocketAddr::from(([127, 0, 0, 1], port))));
        let network = generate_network(&addresses, LOCAL_LINK_RATE, Some(1), &mut rand::rng());
        let directory = tempfile::tempdir().unwrap();
        let home = directory.path().join("home");
        let create_vault = |seed_byte| {
            let seed = Secret::from_bytes([seed_byte; 32]);
            Vault::create(&home, "test passphrase", &network.genesis, seed).unwrap()
        };
        let device = Device::new(home.clone(), directory.path().join("output"), None);
        // Every connection goes to this listener, which never answers.
        let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let vault = create_vault(1).with_proxy(Some(proxy.local_addr().unwrap()));
        *device.unlocked.lock().await = Some(device.start_vault(vault.clone()));
        Vault::wipe(&home).unwrap();
        create_vault(2);
        let _ = timeout(2 * WIPE_POLL_INTERVAL, device.lock_after_external_wipe()).await;
        assert!(device.get_unlocked().await.is_err());
        assert!(vault.update_application_data(|value: &mut u8| *value = 1).is_err());
    }
}
