//! Releases of single records, by their keys.

use std::time::Duration;

use tiwa_crypto::{
    envelope::{Fingerprint, Grant},
    hash::Digest,
};
use tiwa_protocol::{
    placement::Configuration,
    register::{Operation, ReadOperation},
    release::{CheckInKey, CheckInOperation, SavedCheckIn, StatusOperation},
    time::NetworkClock,
};
use tokio::time::sleep;

use crate::{
    Client, ClientError, MemberFault, OperationError, Plaintext, ReadValue, RecordKeys, Secret,
    Version, session::Command,
};

/// A check-in that takes longer continues through a standby guard, once the link is idle. A guard
/// that forwards only a few circuits could otherwise delay each attempt until members refuse its
/// time.
const CHECK_IN_GUARD_TIMEOUT: Duration = Duration::from_secs(12);

/// A committee's answer to a status query.
#[derive(Clone, Debug)]
pub struct ReleaseStatus {
    /// The network's Unix time. No guard, and no 4 members, can make it earlier than it is.
    pub time_ms: u64,
    /// The time of the record's latest check-in, for [`crate::Policy::compute_deadline_ms`].
    pub check_in_ms: Option<u64>,
    /// The members that refused or misbehaved.
    pub faults: Vec<MemberFault>,
}

/// A check-in that 7 members have synced to disk.
#[derive(Clone, Debug)]
pub struct CompletedCheckIn {
    /// The check-in and its verified receipts.
    pub saved: SavedCheckIn,
    /// The committee whose members signed the receipts.
    pub configuration: Configuration,
    /// The members that refused or misbehaved.
    pub faults: Vec<MemberFault>,
}

/// An envelope from a feed that a recipient has opened.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct OpenedEnvelope {
    /// Identifies the release.
    pub hash: Digest,
    /// The envelope's content.
    pub grant: Grant,
}

impl PartialEq for OpenedEnvelope {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

/// A released version.
#[derive(Clone, Debug)]
pub struct CollectedRelease {
    /// The version that fired.
    pub version: Version,
    /// The sender chose its name, which may hold control characters and path separators.
    pub plaintext: Plaintext,
    /// The verified sender, or `None` if the release is unsigned.
    pub sender: Option<Fingerprint>,
    /// The members that refused or misbehaved.
    pub faults: Vec<MemberFault>,
}

impl Client {
    /// Asks a record's committee for the time and the latest check-in. It changes nothing, and fails
    /// with [`OperationError::Fired`] once the release has fired. [`Self::read`] gives the policy.
    pub async fn get_release_status(
        &self,
        keys: &RecordKeys,
    ) -> Result<ReleaseStatus, ClientError> {
        let mut driver = self.start_driver(keys.record_id()).await?;
        let configuration = self.network().get_configuration(&keys.record_id());
        let mut operation = StatusOperation::new(keys.clone(), configuration, self.clock.now());
        let (status, faults) = driver.wait_for_result(&mut operation).await?;
        // A guard that delays the replies must not make the time earlier.
        let time_ms = status.clock.get_time_ms(self.clock.now()) + status.round_trip_ms;
        Ok(ReleaseStatus { time_ms, check_in_ms: status.check_in_ms, faults })
    }

    /// Returns the network's Unix time, from a random committee. The device's clock is not used.
    pub async fn get_network_time_ms(&self) -> Result<u64, ClientError> {
        let ask_committee = async || {
            let keys =
                RecordKeys::derive(&Secret::generate(&mut rand::rng()), &Digest::default(), 0);
            Ok(self.get_release_status(&keys).await?.time_ms)
        };
        match ask_committee().await {
            Err(ClientError::Operation { .. }) => ask_committee().await,
            result => result,
        }
    }

    /// Postpones a record's release to its interval from now, plus up to 1% of `interval_ms`. It
    /// takes one round trip, and fails with [`OperationError::Fired`] if it is too late.
    pub async fn check_in(
        &self,
        keys: &RecordKeys,
        interval_ms: u64,
    ) -> Result<CompletedCheckIn, ClientError> {
        self.check_in_at(keys.clone().into(), interval_ms, 0).await
    }

    /// Like [`Self::check_in`], with any key, and at a network time of at least `min_time_ms`. A
    /// delegate signs no time beyond its latest one.
    pub async fn check_in_at(
        &self,
        key: CheckInKey,
        interval_ms: u64,
        min_time_ms: u64,
    ) -> Result<CompletedCheckIn, ClientError> {
        self.check_in_ahead(key, interval_ms, min_time_ms, 0).await
    }

    /// Like [`Self::check_in_at`], and postpones the deadline by `lead_ms` more, up to 10 years.
    pub async fn check_in_ahead(
        &self,
        key: CheckInKey,
        interval_ms: u64,
        min_time_ms: u64,
        lead_ms: u64,
    ) -> Result<CompletedCheckIn, ClientError> {
        let record_id = key.record_id();
        let mut driver = self.start_driver(record_id).await?;
        let (network, now) = (self.network(), self.clock.now());
        let mut operation = CheckInOperation::new(
            key,
            network.get_configuration(&record_id),
            interval_ms.max(lead_ms),
            NetworkClock::new(network.estimate_time_ms().max(min_time_ms), now),
            now,
            &mut rand::rng(),
        )
        .with_lead(lead_ms, now);
        let replace_guard = async {
            sleep(CHECK_IN_GUARD_TIMEOUT).await;
            self.link_activity.wait_until_idle().await;
            let _ = self.commands.send(Command::ReplaceGuard { connected_before: now });
            std::future::pending::<std::convert::Infallible>().await
        };
        let (saved, faults) = tokio::select! {
            result = driver.wait_for_result(&mut operation) => result?,
            never = replace_guard => match never {},
        };
        Ok(CompletedCheckIn { saved, configuration: operation.configuration().clone(), faults })
    }

    /// Reads the version that `envelope` releases, any number of times. It fails with
    /// [`OperationError::NotReleased`] unless a release with exactly this envelope has fired.
    pub async fn collect(
        &self,
        envelope: &OpenedEnvelope,
    ) -> Result<CollectedRelease, ClientError> {
        let grant = &envelope.grant;
        let create_operation = |client: &Self| {
            let configuration = client.network().get_configuration(&grant.record_id);
            ReadOperation::for_recipient(grant, configuration, client.clock.now(), &mut rand::rng())
        };
        let start_read = || self.download_queue.run_read(self, grant.record_id, create_operation);
        let (outcome, faults) = self.busy_policy.retry_while_busy(start_read).await?;
        // Otherwise a recipient could pass the grant on, under its own name or the sender's.
        let is_original =
            outcome.release.is_some_and(|release| release.policy.envelope_hash == envelope.hash);
        match (outcome.version, outcome.value) {
            (Some(version), ReadValue::Found(plaintext)) if is_original => {
                Ok(CollectedRelease { version, plaintext, sender: grant.verify_sender(), faults })
            }
            _ => Err(ClientError::Operation { error: OperationError::NotReleased, faults }),
        }
    }
}
