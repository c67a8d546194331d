//! A device's proxy, its confirmation of the recovery phrase, and an application's own data.

use std::{
    fmt,
    net::SocketAddr,
    path::Path,
    sync::{Arc, Mutex, PoisonError},
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use super::{Vault, VaultError, format_recovery_phrase, state::StateDirectory};
use crate::{Dialer, NetworkView, Secret, network_view::ProxySource};

pub const SETTINGS_FILE_NAME: &str = "settings";
/// Is empty, and exists while the phrase is unconfirmed. A wipe cannot decrypt the settings.
const PHRASE_MARKER_FILE_NAME: &str = "phrase-unconfirmed";
const APPLICATION_FILE_NAME: &str = "application";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub proxy: Option<SocketAddr>,
    is_phrase_confirmed: bool,
}

/// The proxy in the settings file, which another process can replace at any time.
struct StoredProxy {
    state: Arc<StateDirectory>,
    /// Applies while the file is unreadable, so that a wipe neither drops the proxy nor stops a check-in.
    last_proxy: Mutex<Option<SocketAddr>>,
}

impl ProxySource for StoredProxy {
    fn get_proxy(&self) -> Option<SocketAddr> {
        let mut proxy = self.last_proxy.lock().unwrap_or_else(PoisonError::into_inner);
        *proxy = self.state.load_settings().map_or(*proxy, |settings| settings.proxy);
        *proxy
    }
}

impl fmt::Debug for StoredProxy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StoredProxy")
    }
}

impl Settings {
    pub fn new(proxy: Option<SocketAddr>) -> Self {
        Self { proxy, is_phrase_confirmed: false }
    }
}

impl StateDirectory {
    /// Returns a copy of `network` whose clients use the proxy that is stored when they connect.
    pub fn attach_proxy(
        self: &Arc<Self>,
        network: &NetworkView,
    ) -> Result<NetworkView, VaultError> {
        let last_proxy = self.load_settings()?.proxy.into();
        Ok(network.with_proxy_source(Arc::new(StoredProxy { state: self.clone(), last_proxy })))
    }

    /// A missing or damaged file is an error, because the default would bypass the proxy.
    pub fn load_settings(&self) -> Result<Settings, VaultError> {
        match self.load_optional_cache(SETTINGS_FILE_NAME) {
            Ok(Some(settings)) => Ok(settings),
            Ok(None) | Err(VaultError::UnreadableIndex(_)) => {
                Err(VaultError::UnreadableIdentity(self.path.join(SETTINGS_FILE_NAME)))
            }
            Err(error) => Err(error),
        }
    }

    /// Creates the marker if the phrase is unconfirmed. An error costs only a wipe's warning.
    pub fn restore_phrase_marker(&self) {
        if self.load_settings().is_ok_and(|settings| !settings.is_phrase_confirmed) {
            let _ = self.open_lock_file(PHRASE_MARKER_FILE_NAME);
        }
    }

    pub(super) fn update_settings(&self, update: impl Fn(&mut Settings)) -> Result<(), VaultError> {
        self.update_cache(SETTINGS_FILE_NAME, update).map(drop)
    }
}

impl Vault {
    /// Returns a handle that connects only through the SOCKS5 server `proxy`, or directly for `None`.
    /// It ignores the stored proxy.
    pub fn with_proxy(self, proxy: Option<SocketAddr>) -> Self {
        let network = self.network().with_proxy(proxy);
        Self::connect(self.seed, self.state, network.into(), self.shared)
    }

    /// Returns a handle that opens its connections with `dialer`, unless it has a proxy.
    pub fn with_dialer(self, dialer: Arc<dyn Dialer>) -> Self {
        let network = self.network().with_dialer(dialer);
        Self::connect(self.seed, self.state, network.into(), self.shared)
    }

    /// Stores the proxy of this handle. Vaults that are already open, in any process, use it from
    /// their next operation, and close their other connections within 1 s.
    pub fn store_proxy(&self) -> Result<(), VaultError> {
        self.state.update_settings(|settings| settings.proxy = self.network().proxy())
    }

    /// Whether [`Self::confirm_phrase`] has succeeded on this device. An application checks this
    /// before it sets a release, since only the phrase can stop that release from another device.
    pub fn is_phrase_confirmed(&self) -> Result<bool, VaultError> {
        Ok(self.state.load_settings()?.is_phrase_confirmed)
    }

    /// Whether `directory` may hold the only copy of the seed, because its recovery phrase is
    /// unconfirmed. It needs no passphrase. An application checks this before [`Self::wipe`].
    pub fn has_unconfirmed_phrase(directory: &Path) -> bool {
        directory.join(PHRASE_MARKER_FILE_NAME).exists()
    }

    /// Returns the recovery phrase, until it is confirmed.
    pub fn get_unconfirmed_phrase(&self) -> Result<Option<Zeroizing<String>>, VaultError> {
        Ok((!self.is_phrase_confirmed()?).then(|| format_recovery_phrase(&self.seed)))
    }

    /// Records that the owner has a copy of the recovery phrase, if `seed` is the vault's.
    pub fn confirm_phrase(&self, seed: &Secret) -> Result<(), VaultError> {
        // The comparison's duration must not depend on the seed.
        let hash_seed = |seed: &Secret| seed.derive_secret("tiwa/1/phrase-check", &());
        if hash_seed(seed).expose_bytes() != hash_seed(&self.seed).expose_bytes() {
            return Err(VaultError::WrongPhrase);
        }
        self.state.update_settings(|settings| settings.is_phrase_confirmed = true)?;
        self.state.remove_file(PHRASE_MARKER_FILE_NAME)
    }

    /// Returns the application's encrypted value, such as its contacts. It stays on this device.
    pub fn load_application_data<T: Default + DeserializeOwned>(&self) -> Result<T, VaultError> {
        self.state.load_cache(APPLICATION_FILE_NAME)
    }

    /// Changes that value atomically, and returns the result. `update` may run twice.
    pub fn update_application_data<
        T: Clone + Default + PartialEq + Serialize + DeserializeOwned,
    >(
        &self,
        update: impl Fn(&mut T),
    ) -> Result<T, VaultError> {
        self.state.update_cache(APPLICATION_FILE_NAME, update)
    }
}
