//! Errors of the vault.

use std::{
    io,
    path::{Path, PathBuf},
};

use tiwa_crypto::{envelope::MAX_RECIPIENTS, size_class::MAX_NAME_BYTES};
use tiwa_protocol::directory::GenesisError;

use super::{
    Hazard,
    listing::{MAX_ENTRY_COUNT, MAX_PATH_BYTES, MAX_PATH_DEPTH},
    lock_list::MAX_LOCK_COUNT,
    release_index::MAX_RELEASE_COUNT,
    state::MIN_PASSPHRASE_CHARACTERS,
};
use crate::{ClientError, OperationError, Version};

/// Why a [`super::Vault`] method gave no result. No variant holds a record's content, but a path
/// may hold its name.
#[derive(Debug, thiserror::Error)]
pub enum VaultError {
    /// The normalized name has this many bytes.
    #[error("the name has {0} bytes of UTF-8, but must have 1 to {MAX_NAME_BYTES}")]
    InvalidNameLength(usize),
    /// A quorum confirmed that the record was never written, or is removed.
    #[error("no record has this name")]
    NotFound,
    /// A quorum confirmed that the record has no entry with this relative path.
    #[error("the record has no entry {0:?}")]
    PathNotFound(String),
    /// The record exists, and the mode is [`super::PutMode::Create`].
    #[error("a record with this name already exists")]
    AlreadyExists,
    /// The write would discard content that this device has neither read nor written.
    /// [`super::Vault::get`] returns that content and clears the conflict.
    #[error("conflict: another device saved a version that this device has not read")]
    UnseenVersion,
    /// Both the local copy of a directory and another device have changed these relative paths.
    #[error("conflict: another device has also changed {}", format_paths(.0))]
    ConflictingPaths(Vec<String>),
    /// The existing copy of a directory has changes to these relative paths, which are not saved.
    #[error("it exists, and has unsaved changes to {}", format_paths(.0))]
    ChangedCopy(Vec<String>),
    /// The owner has not accepted these effects. See [`super::Vault::with_consent_handler`].
    #[error("the change needs explicit consent; nothing was changed")]
    ConsentRequired(Vec<Hazard>),
    /// Concurrent writers preempted every attempt. The record was not changed.
    #[error("concurrent writes preempted every attempt; the record was not changed")]
    Contention,
    /// A quorum returned an older version than the index holds, which exceeds the fault budget.
    #[error("the committee returned an older version than this device has already verified")]
    Rollback,
    /// A handoff could not establish the record's latest version. [`super::Vault::open_surviving_record`]
    /// and [`super::PutMode::Overwrite`] still work.
    #[error("the record's latest version is unconfirmed, because too many members are missing")]
    Unconfirmed,
    /// The record has no release, and a [`super::Vault::set_release`] of this device has not ended. It
    /// may still take effect, so the check-in is stored. Setting or cancelling the release ends this.
    #[error("the record has no release, because setting it was interrupted or is still running")]
    UnfinishedRelease,
    /// Setting a locked release was interrupted, or is in progress on another device.
    #[error(
        "the locked release is NOT set yet; setting it was interrupted, or is still in progress"
    )]
    UnfinishedLock,
    /// The name has a locked release, and no other.
    #[error("the release is locked, so only its release code cancels it")]
    Locked,
    /// A rename would separate a record from its locked release.
    #[error("the record has a locked release, whose name cannot change; cancel that first")]
    LockedName,
    /// The code has a valid checksum, and a quorum confirmed that its record has no release.
    #[error("no locked release has this release code; it is mistyped, or was already cancelled")]
    UnknownReleaseCode,
    /// The code's locked release has another name.
    #[error("this release code belongs to the locked release of another name; nothing was changed")]
    ReleaseCodeOfOtherName,
    /// The final deadline is before the current deadline, or before the current final one.
    #[error(
        "the final deadline must not be before the next deadline, and can only move later; nothing was changed"
    )]
    FinalDeadlineTooEarly,
    /// The check-in key has a valid checksum, and a quorum confirmed that it has no list.
    #[error("this network has no such check-in key; check each word, and the network file")]
    UnknownCheckInKey,
    /// The owner has revoked the check-in key, or is revoking it.
    #[error("the owner has revoked this check-in key")]
    RevokedCheckInKey,
    /// A holder of the check-in key has made its list unchangeable.
    #[error("someone has damaged the check-in key's list; revoke the key")]
    FrozenKeyList,
    /// The release index may lack a release, which a check-in key or its revocation would miss.
    #[error("the list of releases has lost entries; `tiwa release list` says what to do")]
    IncompleteReleaseIndex,
    /// See [`super::Vault::has_previous_seed`].
    #[error("the move to the new recovery phrase is unfinished; nothing was changed")]
    UnfinishedSeedChange,
    /// The record with this name did not move to the new seed.
    #[error("cannot move {0:?}: {1}")]
    NotMoved(String, Box<VaultError>),
    /// The owner has the most locked releases.
    #[error("an owner can have at most {MAX_LOCK_COUNT} locked releases, fired ones included")]
    TooManyLocks,
    /// Like [`Self::Unconfirmed`], but no missing member can return. Every kind of write works.
    #[error("{}", if *.has_surviving_version {
        "the network has lost data, so the record's surviving version may be out of date"
    } else {
        "the network has lost data, and no record with this name survives"
    })]
    Lost {
        /// Whether the network has any version of the record.
        has_surviving_version: bool,
    },
    /// The record is unconfirmed, and no version with content survives.
    #[error("the record is unconfirmed, and no version with content survives")]
    NoSurvivingVersion,
    /// A handoff could not establish a catalog entry, so a listing could be incomplete.
    #[error("the list of names is unconfirmed, because too many members are missing")]
    UnconfirmedCatalog,
    /// The record's release has fired.
    #[error(
        "too late: the release has fired, and that version can no longer be changed or removed"
    )]
    Fired,
    /// A release has this many distinct recipients.
    #[error("a release needs 1 to {MAX_RECIPIENTS} recipients, not {0}")]
    InvalidRecipientCount(usize),
    /// The release index is full.
    #[error(
        "an owner can have at most {MAX_RELEASE_COUNT} releases, fired ones included; \
         cancel one, or release several files as one directory"
    )]
    TooManyReleases,
    /// A [`super::ReleaseChange`] lacks a term, and there is no release to take it from.
    #[error("a new release needs both its recipients and a deadline")]
    IncompleteTerms,
    /// This many chunks of the content are deleted or lost, so recipients could not read all of it.
    #[error("the network has lost {0} of the content's chunks; nothing was changed")]
    LostChunks(usize),
    /// The deadline is not after the network time. The release was not set.
    #[error("the deadline has already passed, by the network's clock; nothing was changed")]
    DeadlinePassed,
    /// The deadline is too far ahead to be intended.
    #[error("the deadline is over 10 years away; nothing was changed")]
    DeadlineTooFar,
    /// Another writer saved a version after [`super::Vault::plan_release`].
    #[error("conflict: the record changed while the release was being set; nothing was changed")]
    OutdatedPlan,
    /// This many feeds are not proved complete, so a release may be missing from an inbox.
    #[error("{0} feeds could not be read completely, so a release may be missing")]
    IncompleteFeeds(usize),
    /// The network file has another genesis than the vault.
    #[error("the network file describes another network than this device uses")]
    OtherNetwork,
    /// The network file would leave the device without a bootstrap peer.
    #[error("the network file lists no bootstrap peer; nothing was changed")]
    NoBootstrapPeers,
    /// The record is removed, but its catalog entry is not. Repeating the removal erases it.
    #[error(
        "the content is removed, but its encrypted name is still stored: {}",
        .0.to_string().trim_end_matches("; nothing was changed")
    )]
    NameNotErased(Box<VaultError>),
    /// A record decrypted, but is not the catalog entry or the name that its index stands for.
    #[error("a record has an unexpected name or format; a newer Tiwa may have written it")]
    UnexpectedRecord,
    /// A file, or the files of a directory together, exceed 8 GiB.
    #[error("the content exceeds the limit of 8 GiB; save it in parts, under several names")]
    ContentTooLarge,
    /// A directory exceeds a limit on its entries.
    #[error(
        "the directory has over {MAX_ENTRY_COUNT} entries or 16 MiB of paths; \
         save an archive of it instead"
    )]
    ListingTooLarge,
    /// This relative path in a directory exceeds a limit.
    #[error(
        "{0:?} has over {MAX_PATH_BYTES} bytes or {MAX_PATH_DEPTH} levels; \
         exclude it, or save an archive of the directory"
    )]
    PathTooLong(String),
    /// A directory holds this entry, which a record cannot represent.
    #[error(
        "{0:?} is a special file, or its name is not UTF-8; \
         exclude or rename it, or save an archive of the directory"
    )]
    UnsupportedFile(PathBuf),
    /// The call needs a file, and the entry is a symbolic link.
    #[error("the entry is a symbolic link")]
    IsSymbolicLink,
    /// See [`super::Vault::update_copy`].
    #[error(
        "only a whole directory can be updated, if this release of Tiwa saved it and the file \
         system can hold its names; download it to a new path"
    )]
    NotUpdatable,
    /// The call needs a file, and the record is a directory.
    #[error("the record is a directory")]
    IsDirectory,
    /// A quorum confirmed that a chunk is absent, or is not the one in its root.
    #[error("a chunk of the content is missing; the record may have been overwritten or removed")]
    MissingChunk,
    /// The members that held a chunk are gone for good.
    #[error("the network has lost a chunk of the content")]
    LostChunk,
    /// Chunks of a directory are lost, or were unavailable for 10 minutes. The destination was not
    /// created. Repeating the call requests only those chunks.
    #[error(
        "the directory is INCOMPLETE: the network has lost, or cannot reach, {}; \
         its other files are in {path:?}",
        format_paths(.lost_paths)
    )]
    IncompleteDirectory {
        /// A directory with every other file. A text file beside it lists `lost_paths`.
        path: PathBuf,
        /// The relative paths of the files that lack a chunk.
        lost_paths: Vec<String>,
    },
    /// A release of this many bytes exceeds the disk space limit of [`super::Vault::export_release`].
    #[error("its {0} bytes would leave too little free disk space")]
    DiskSpaceLimit(u64),
    /// Another task or process on this device holds the name's chunks or the partial download.
    #[error("another transfer of this record is running on this device; nothing was changed")]
    TransferInProgress,
    /// The source or the destination of the content failed.
    #[error(transparent)]
    Stream(io::Error),
    /// A valid recovery phrase encodes another seed than the vault's.
    #[error("this is not the recovery phrase of this device's owner; nothing was changed")]
    WrongPhrase,
    /// The network did not complete a read or a write.
    #[error(transparent)]
    Client(ClientError),
    /// The genesis is invalid.
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    /// This directory already holds a vault.
    #[error("{0:?} is already initialized, and was not changed")]
    AlreadyInitialized(PathBuf),
    /// This directory holds no vault.
    #[error("{0:?} is not initialized")]
    NotInitialized(PathBuf),
    /// The passphrase is empty or only whitespace.
    #[error("the passphrase is empty; one is required to encrypt this device's state")]
    EmptyPassphrase,
    /// A new passphrase is too short.
    #[error(
        "the passphrase has fewer than {MIN_PASSPHRASE_CHARACTERS} characters; \
         use five or more unrelated words"
    )]
    ShortPassphrase,
    /// The passphrase does not decrypt this identity file.
    #[error("the passphrase is wrong, or {0:?} is damaged")]
    WrongPassphrase(PathBuf),
    /// This identity or settings file is missing or does not decode.
    #[error("{0:?} is damaged, or a newer Tiwa wrote it")]
    UnreadableIdentity(PathBuf),
    /// This cache file, such as the index, does not decrypt or decode. Deleting it loses no record.
    #[error("{0:?} is damaged, or a newer Tiwa wrote it")]
    UnreadableIndex(PathBuf),
    /// A wipe could not erase these state files, or directories with decrypted downloads.
    #[error("cannot erase {}; everything else is erased", format_failures(.0))]
    NotErased(Vec<(PathBuf, io::Error)>),
    /// A file operation failed.
    #[error("cannot access {path:?}")]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        source: io::Error,
    },
}

fn format_failures(failures: &[(PathBuf, io::Error)]) -> String {
    Vec::from_iter(failures.iter().map(|(path, error)| format!("{path:?} ({error})"))).join(", ")
}

fn format_paths(paths: &[String]) -> String {
    const MAX_NAMED_COUNT: usize = 10;
    let names: Vec<_> =
        paths.iter().take(MAX_NAMED_COUNT).map(|path| format!("{path:?}")).collect();
    match paths.len() - names.len() {
        0 => names.join(", "),
        other_count => format!("{} and {other_count} more", names.join(", ")),
    }
}

impl From<ClientError> for VaultError {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::Operation { error: OperationError::Fired(_), .. } => Self::Fired,
            error => Self::Client(error),
        }
    }
}

impl VaultError {
    /// Whether the network refused or the outcome is unknown, so that repeating the same call is
    /// safe and may succeed.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Client(ClientError::Token(error)) => error.is_retryable(),
            Self::Client(
                ClientError::TooLarge(_)
                | ClientError::Operation {
                    error: OperationError::InvalidDealing(_) | OperationError::NotReleased,
                    ..
                },
            ) => false,
            Self::Client(_)
            | Self::Contention
            | Self::IncompleteFeeds(_)
            | Self::MissingChunk
            | Self::LostChunk
            | Self::IncompleteDirectory { .. }
            | Self::TransferInProgress
            | Self::Rollback
            | Self::Unconfirmed
            | Self::UnfinishedRelease
            | Self::UnfinishedLock
            | Self::Lost { .. }
            | Self::NoSurvivingVersion
            | Self::UnconfirmedCatalog => true,
            Self::NameNotErased(cause) | Self::NotMoved(_, cause) => cause.is_retryable(),
            _ => false,
        }
    }

    /// Whether the collection of a release failed because its sender made it invalid. Anyone can
    /// address such a release to a user, so an inbox skips it.
    pub fn is_invalid_release(&self) -> bool {
        matches!(self, Self::UnexpectedRecord)
            || (self.as_operation_error().is_some() && !self.is_retryable())
    }

    pub(super) fn as_operation_error(&self) -> Option<&OperationError> {
        match self {
            Self::Client(ClientError::Operation { error, .. }) => Some(error),
            _ => None,
        }
    }

    /// Whether a concurrent write may have caused this result of a write.
    pub(super) fn may_be_contention(&self) -> bool {
        matches!(self.as_operation_error(), Some(OperationError::OutcomeUnknown(_)))
            || self.is_conflict()
    }

    /// Whether a write changed nothing, because the record is no longer as it was read.
    pub(super) fn is_conflict(&self) -> bool {
        matches!(
            self.as_operation_error(),
            Some(OperationError::Conflict(_) | OperationError::Reclaimed)
        )
    }

    /// Whether a write that failed with this error cannot take effect.
    pub(super) fn has_changed_nothing(&self) -> bool {
        self.is_conflict()
            || matches!(
                self,
                Self::Client(
                    ClientError::GuardUnreachable(_)
                        | ClientError::Busy { .. }
                        | ClientError::Token(_)
                )
            )
            || self.as_operation_error() == Some(&OperationError::Refused)
    }

    /// Whether the network has permanently lost, or may have lost, the record's latest version or a
    /// chunk of it.
    pub fn is_data_loss(&self) -> bool {
        matches!(self, Self::Lost { .. } | Self::Rollback | Self::LostChunk)
    }

    /// Whether a chunk's committee answered, and has no version of it.
    pub(super) fn is_absent_chunk(&self) -> bool {
        matches!(self, Self::MissingChunk | Self::LostChunk)
            || matches!(self.as_operation_error(), Some(OperationError::Unconfirmed(..)))
    }

    pub(super) fn get_conflicting_version(&self) -> Option<Version> {
        match self.as_operation_error()? {
            OperationError::Conflict(version) => Some(*version),
            _ => None,
        }
    }

    pub(super) fn for_path(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io { path: path.to_owned(), source }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_chunk_is_retryable_and_not_an_invalid_release() {
        assert!(VaultError::MissingChunk.is_retryable());
        assert!(!VaultError::MissingChunk.is_invalid_release());
        assert!(VaultError::UnexpectedRecord.is_invalid_release());
    }
}
