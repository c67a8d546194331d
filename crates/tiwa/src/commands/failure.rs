//! The exit code and the next step for each error.

use tiwa_client::{
    ClientError, FailureCause, OperationError, TokenError, Uncertainty, vault::VaultError,
};
use tiwa_peer::PeerError;

use crate::directory_client::NetworkUnavailable;

const EXIT_ERROR: u8 = 1;
const EXIT_USAGE: u8 = 2;
const EXIT_NOT_FOUND: u8 = 3;
const EXIT_RETRYABLE: u8 = 4;
const EXIT_FIRED: u8 = 5;
/// The systemd unit does not restart a peer after this code.
const EXIT_DEPARTED: u8 = 6;

/// Invalid arguments that the parser cannot detect.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);

pub struct Failure {
    pub exit_code: u8,
    /// A stable identifier for scripts.
    pub kind: &'static str,
    /// What to do next, unless the error's own message says so.
    pub hint: Option<&'static str>,
}

/// Reads report a loss as [`VaultError::Lost`], so only a check-in ends with this error.
fn is_release_suspended(error: &VaultError) -> bool {
    matches!(
        error,
        VaultError::Client(ClientError::Operation {
            error: OperationError::Unconfirmed(_, Uncertainty::Permanent),
            ..
        })
    )
}

fn get_connection_hint(cause: FailureCause) -> &'static str {
    match cause {
        FailureCause::Proxy => {
            "check that the proxy, such as Tor, is running and online, and run the same command \
             again; retrying is safe. If the guards have left, get a current network.toml and run \
             `tiwa init --network FILE --update`"
        }
        FailureCause::NoRoute => {
            "connect to a network that has this IP version, or pass --proxy with a proxy that has \
             it, and run the same command again; retrying is safe"
        }
        FailureCause::LocalGuards => {
            "start the local cluster with `tiwa cluster up --dir DIR`, and run the same command \
             again; retrying is safe"
        }
        _ => {
            "check the network connection and run the same command again; retrying is safe. If the \
             guards have left, get a current network.toml and run `tiwa init --network FILE --update`"
        }
    }
}

pub fn classify_error(error: &anyhow::Error) -> Failure {
    let (exit_code, kind, hint) = match error.downcast_ref::<VaultError>() {
        Some(VaultError::Unconfirmed) => (
            EXIT_RETRYABLE,
            "unconfirmed",
            "retry later, in case the members return; or read the surviving version with \
             `tiwa get --accept-unconfirmed NAME`, and replace it with `tiwa put --overwrite FILE`; \
             `tiwa ls --accept-unconfirmed` names the unconfirmed records",
        ),
        Some(VaultError::UnfinishedRelease) => (
            EXIT_RETRYABLE,
            "not_set",
            "set it again with `tiwa release set NAME --to RECIPIENT --after DURATION`, or end the \
             attempt with `tiwa release cancel NAME`",
        ),
        Some(VaultError::UnfinishedLock) => (
            EXIT_RETRYABLE,
            "not_set",
            "end the attempt with `tiwa release cancel NAME --code`, and set the release again",
        ),
        Some(VaultError::Locked | VaultError::LockedName) => (
            EXIT_ERROR,
            "locked",
            "run `tiwa release cancel NAME --code`, and type the release code",
        ),
        Some(VaultError::UnknownReleaseCode | VaultError::ReleaseCodeOfOtherName) => (
            EXIT_ERROR,
            "wrong_code",
            "check each word; `tiwa release list` shows the locked releases",
        ),
        Some(VaultError::UnknownCheckInKey | VaultError::RevokedCheckInKey) => {
            (EXIT_ERROR, "wrong_key", "the owner gets the current key with `tiwa release key`")
        }
        Some(VaultError::UnfinishedSeedChange) => {
            (EXIT_ERROR, "unfinished_move", "finish it with `tiwa phrase replace`, and repeat this")
        }
        Some(error) if is_release_suspended(error) => (
            EXIT_RETRYABLE,
            "lost",
            "the release is suspended, and does not fire; renew it with \
             `tiwa release set NAME --after DURATION`, or end it with `tiwa release cancel NAME`",
        ),
        Some(VaultError::Client(ClientError::Operation {
            error: OperationError::UnconfirmedRelease(uncertainty),
            ..
        })) => match uncertainty {
            Uncertainty::Temporary => {
                (EXIT_RETRYABLE, "unconfirmed", "retry later, in case the members return")
            }
            Uncertainty::Permanent => {
                (EXIT_RETRYABLE, "lost", "ask the sender or another recipient for the content")
            }
        },
        Some(VaultError::Lost { has_surviving_version: false }) => (
            EXIT_RETRYABLE,
            "lost",
            "if it existed, save it again with `tiwa put FILE`, or drop its name with `tiwa rm NAME`",
        ),
        Some(VaultError::Lost { .. } | VaultError::Rollback) => (
            EXIT_RETRYABLE,
            "lost",
            "read the surviving version with `tiwa get --accept-unconfirmed NAME`; then save it with \
             `tiwa put --overwrite FILE`, or renew its release with \
             `tiwa release set NAME --after DURATION`",
        ),
        Some(VaultError::LostChunk) => (
            EXIT_RETRYABLE,
            "lost",
            "as its owner, save it again with `tiwa put --overwrite FILE`; as a recipient, ask the \
             sender or another recipient for the content",
        ),
        Some(VaultError::NameNotErased(cause))
            if matches!(
                **cause,
                VaultError::Client(ClientError::Token(TokenError::Exhausted(_)))
            ) =>
        {
            (
                EXIT_ERROR,
                "no_tokens",
                "run `tiwa tokens refill` or `tiwa tokens add CODE`, and then this command again",
            )
        }
        Some(VaultError::NoSurvivingVersion) => (
            EXIT_RETRYABLE,
            "unconfirmed",
            "retry later, in case the members return; or save it with `tiwa put --overwrite FILE`",
        ),
        Some(VaultError::UnconfirmedCatalog) => (
            EXIT_RETRYABLE,
            "unconfirmed",
            "retry later, in case the members return; or list what survives with \
             `tiwa ls --accept-unconfirmed`, and keep that list with `tiwa ls --repair`",
        ),
        Some(VaultError::Client(ClientError::GuardUnreachable(failure))) => {
            (EXIT_RETRYABLE, "unavailable", get_connection_hint(failure.cause))
        }
        Some(VaultError::Client(ClientError::Busy { .. })) => {
            (EXIT_RETRYABLE, "unavailable", "run the same command again then; retrying is safe")
        }
        Some(VaultError::IncompleteDirectory { .. }) => (
            EXIT_RETRYABLE,
            "incomplete",
            "retry later, in case the members return; only the missing chunks are requested again",
        ),
        Some(VaultError::TransferInProgress) => (
            EXIT_RETRYABLE,
            "unavailable",
            "run the same command again when that transfer has ended",
        ),
        Some(VaultError::Client(ClientError::Token(
            TokenError::Exhausted(0) | TokenError::Insufficient { .. },
        ))) => (EXIT_ERROR, "no_tokens", "run `tiwa tokens add CODE`, and then this command again"),
        Some(VaultError::Client(ClientError::Token(TokenError::Exhausted(_)))) => {
            (EXIT_ERROR, "no_tokens", "run `tiwa tokens refill`, and then this command again")
        }
        Some(error) if error.is_retryable() => (
            EXIT_RETRYABLE,
            "unavailable",
            "check the network connection and run the same command again; retrying is safe",
        ),
        Some(VaultError::Fired) => (
            EXIT_FIRED,
            "fired",
            "assume that the recipients have the content; `tiwa release list` shows who they are, and \
             `tiwa put --overwrite FILE` continues the name without a release",
        ),
        Some(
            VaultError::DeadlinePassed
            | VaultError::DeadlineTooFar
            | VaultError::FinalDeadlineTooEarly,
        ) => (EXIT_USAGE, "usage", "check the date, the time zone and the unit"),
        Some(VaultError::InvalidRecipientCount(_)) => {
            (EXIT_USAGE, "usage", "for more recipients, release a copy under another name")
        }
        Some(VaultError::IncompleteTerms) => (
            EXIT_USAGE,
            "usage",
            "pass --to, and --after or --at; to change a release that another device set, \
             first read the record with `tiwa get NAME -o FILE`",
        ),
        Some(VaultError::ConsentRequired(_)) => (
            EXIT_ERROR,
            "needs_consent",
            "if you accept the warning above, run the same command with --yes",
        ),
        Some(VaultError::LostChunks(_)) => (
            EXIT_ERROR,
            "error",
            "save the content again with `tiwa put --overwrite --verify FILE`, and then set the release",
        ),
        Some(VaultError::OutdatedPlan) => (
            EXIT_ERROR,
            "conflict",
            "check the record with `tiwa get NAME`, and run this command again",
        ),
        Some(VaultError::NotErased(_)) => (
            EXIT_ERROR,
            "error",
            "these paths may hold keys or decrypted files; delete them yourself",
        ),
        Some(VaultError::NotFound) => (EXIT_NOT_FOUND, "not_found", "`tiwa ls` lists the names"),
        Some(VaultError::PathNotFound(_)) => {
            (EXIT_NOT_FOUND, "not_found", "`tiwa ls NAME` lists a directory's entries")
        }
        Some(VaultError::ChangedCopy(_)) => (
            EXIT_ERROR,
            "error",
            "pass --update to keep those changes, or -o with a new path for the saved version",
        ),
        Some(VaultError::ConflictingPaths(_)) => (
            EXIT_ERROR,
            "conflict",
            "nothing was changed; read the saved version with `tiwa get NAME -o OTHER_DIRECTORY`, \
             merge what you need, and save with `tiwa put --overwrite`",
        ),
        Some(VaultError::InvalidNameLength(_)) => (EXIT_USAGE, "usage", "use another name"),
        Some(VaultError::IsDirectory) => {
            (EXIT_USAGE, "usage", "pass -o with a new directory's path")
        }
        Some(VaultError::WrongPhrase) => (
            EXIT_ERROR,
            "wrong_phrase",
            "`tiwa phrase show` prints the phrase until it is confirmed",
        ),
        Some(VaultError::AlreadyExists) => (
            EXIT_ERROR,
            "already_exists",
            "use another name, or replace it with `tiwa put --overwrite`",
        ),
        Some(VaultError::UnseenVersion) => (
            EXIT_ERROR,
            "conflict",
            "nothing was changed; read that version with `tiwa get NAME -o OTHER_FILE`, \
             merge what you need, and run this command again",
        ),
        Some(VaultError::AlreadyInitialized(_) | VaultError::OtherNetwork) => (
            EXIT_ERROR,
            "already_initialized",
            "set TIWA_HOME to another directory for another owner or network",
        ),
        Some(VaultError::NotInitialized(_)) => (
            EXIT_ERROR,
            "not_initialized",
            "run `tiwa init --network FILE`, or set TIWA_HOME to an initialized directory",
        ),
        Some(VaultError::WrongPassphrase(_)) => (
            EXIT_ERROR,
            "wrong_passphrase",
            "check the letter case and the keyboard layout; without the \
             passphrase, run `tiwa init --network FILE --recover` with a new TIWA_HOME",
        ),
        Some(VaultError::UnreadableIdentity(_)) => (
            EXIT_ERROR,
            "unreadable_state",
            "upgrade Tiwa, or run `tiwa init --network FILE --recover` with a new TIWA_HOME",
        ),
        Some(VaultError::UnreadableIndex(_)) => (
            EXIT_ERROR,
            "unreadable_state",
            "upgrade Tiwa, or delete that file and run `tiwa ls` to rebuild it; no record is lost",
        ),
        _ if error.is::<NetworkUnavailable>() => (
            EXIT_RETRYABLE,
            "unavailable",
            "check the network connection and run the same command again; retrying is safe",
        ),
        _ if matches!(
            error.downcast_ref(),
            Some(PeerError::Departed(_) | PeerError::Superseded)
        ) =>
        {
            return Failure { exit_code: EXIT_DEPARTED, kind: "departed", hint: None };
        }
        _ if error.is::<UsageError>() => {
            return Failure { exit_code: EXIT_USAGE, kind: "usage", hint: None };
        }
        _ => return Failure { exit_code: EXIT_ERROR, kind: "error", hint: None },
    };
    Failure { exit_code, kind, hint: Some(hint) }
}
