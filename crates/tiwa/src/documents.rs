//! The TOML files that volunteers and groups send to each other. None holds a secret.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tiwa_crypto::{
    encoding::opaque,
    hash::{Digest, hash_value},
    signature::{Signature, VerifyingKey},
};
use tiwa_peer::read_text_file;
use tiwa_protocol::directory::{
    AuthorityReport, BootstrapPeer, Credential, Directory, Genesis, GroupDecision, GroupProfile,
    GroupVotes, GroupVotesV1, IssuerInfo, ParameterChange, RecoveryProposal,
};

/// A kind of file.
pub trait Document: Serialize + DeserializeOwned {
    /// The value of the file's `format` key.
    const FORMAT: &str;
    /// The command that writes the file.
    const SOURCE: &str;
}

/// A peer's public key and advertised address.
pub type JoinRequest = BootstrapPeer;

/// A credential, and what it is valid for.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IssuedCredential {
    /// The network that it applies to.
    pub network_id: Digest,
    /// The admitted peer.
    pub identity_key: VerifyingKey,
    /// The group's permission to join.
    pub credential: Credential,
}

/// An unsigned group decision.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    /// The network that it applies to.
    pub network_id: Digest,
    /// The number of earlier decisions.
    pub sequence: u64,
    /// What the groups decide.
    pub change: ParameterChange,
}

/// A value that only programs read.
#[derive(Serialize, Deserialize)]
#[serde(transparent, bound = "T: Serialize + DeserializeOwned")]
pub struct Encoded<T>(#[serde(with = "opaque")] pub T);

/// One group's signature on a draft genesis, a proposal or a recovery.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupSignature {
    /// The network ID of the draft, or the ID of the proposal.
    pub subject_id: Digest,
    /// The signer.
    pub group_key: VerifyingKey,
    /// Over the draft or the proposal.
    pub signature: Signature,
}

impl Proposal {
    /// Computes the hash by which signatures name the proposal.
    pub fn compute_id(&self) -> Digest {
        hash_value("tiwa/1/proposal", self)
    }

    /// Returns the unsigned decision, if it is the next one of `directory`.
    pub fn create_decision(&self, directory: &Directory) -> Result<GroupDecision> {
        ensure!(self.network_id == directory.network_id(), "the proposal is for another network");
        let decision = GroupDecision::new(directory, self.change.clone());
        ensure!(
            self.sequence == decision.sequence,
            "the proposal is for decision {}, but the network's next decision is {}; run \
             `tiwa network propose` again",
            self.sequence,
            decision.sequence
        );
        Ok(decision)
    }

    /// Whether `directory` has the change.
    pub fn is_in_effect(&self, directory: &Directory) -> bool {
        let next_sequence = GroupDecision::new(directory, self.change.clone()).sequence;
        let has_value = match &self.change {
            ParameterChange::SetGroup(group_id, group) => {
                directory.groups().get(usize::from(group_id.0)) == Some(group)
            }
            ParameterChange::SetLinkRate(rate) => directory.get_link_rate_range()[0] == *rate,
            ParameterChange::SetMaxLinkRate(rate) => directory.get_link_rate_range()[1] == *rate,
            ParameterChange::SetIssuers(issuers) => directory.issuers() == issuers,
            ParameterChange::SetMinProtocolVersion(version) => {
                directory.min_protocol_version() == *version
            }
            ParameterChange::Checkpoint(anchor) => directory.get_checkpoint() == Some(anchor),
            ParameterChange::AbandonShards(ids) => {
                ids.iter().all(|&id| directory.has_abandoned_since(id))
            }
        };
        self.network_id == directory.network_id() && self.sequence < next_sequence && has_value
    }
}

impl Document for JoinRequest {
    const FORMAT: &str = "tiwa-join-request-1";
    const SOURCE: &str = "tiwa peer init";
}

impl Document for GroupProfile {
    const FORMAT: &str = "tiwa-group-profile-1";
    const SOURCE: &str = "tiwa group export";
}

impl Document for Genesis {
    const FORMAT: &str = "tiwa-draft-genesis-1";
    const SOURCE: &str = "tiwa network draft";
}

impl Document for IssuedCredential {
    const FORMAT: &str = "tiwa-credential-1";
    const SOURCE: &str = "tiwa group admit";
}

impl Document for IssuerInfo {
    const FORMAT: &str = "tiwa-issuer-1";
    const SOURCE: &str = "tiwa peer export-issuer";
}

impl Document for Proposal {
    const FORMAT: &str = "tiwa-proposal-1";
    const SOURCE: &str = "tiwa network propose";
}

impl Document for Encoded<AuthorityReport> {
    const FORMAT: &str = "tiwa-authority-report-1";
    const SOURCE: &str = "tiwa peer stop-voting";
}

impl Document for Encoded<RecoveryProposal> {
    const FORMAT: &str = "tiwa-recovery-1";
    const SOURCE: &str = "tiwa network recover";
}

impl Document for Encoded<GroupVotes> {
    const FORMAT: &str = "tiwa-recovery-votes-2";
    const SOURCE: &str = "tiwa group sign";
}

impl Document for Encoded<GroupVotesV1> {
    const FORMAT: &str = "tiwa-recovery-votes-1";
    const SOURCE: &str = "tiwa group sign";
}

impl Document for GroupSignature {
    const FORMAT: &str = "tiwa-group-signature-1";
    const SOURCE: &str = "tiwa group sign";
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct DocumentFile<T> {
    format: String,
    content: T,
}

#[derive(Deserialize)]
struct FormatField {
    format: Option<String>,
}

fn parse_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read_text_file(path)?).with_context(|| {
        format!("{path:?} is malformed; ask its sender for the unmodified file, as an attachment")
    })
}

/// Returns the `format` key of the file at `path`.
pub fn read_format(path: &Path) -> Result<Option<String>> {
    Ok(parse_file::<FormatField>(path)?.format)
}

/// Reads the file at `path`, which must have the format of `T`.
pub fn read_document<T: Document>(path: &Path) -> Result<T> {
    let format = read_format(path)?;
    ensure!(
        format.as_deref() == Some(T::FORMAT),
        "{path:?} has {}, but {:?} is expected; `{}` writes such a file",
        format.map_or("no format key".to_owned(), |format| format!("the format {format:?}")),
        T::FORMAT,
        T::SOURCE
    );
    Ok(parse_file::<DocumentFile<T>>(path)?.content)
}

/// Reads a group's votes in either format. Without a file at `path`, the group has not voted.
pub fn read_group_votes(path: &Path) -> Result<GroupVotes> {
    if !path.try_exists()? {
        Ok(GroupVotes::default())
    } else if read_format(path)?.as_deref() == Some(Encoded::<GroupVotesV1>::FORMAT) {
        Ok(read_document::<Encoded<GroupVotesV1>>(path)?.0.into())
    } else {
        read_document(path).map(|Encoded(votes)| votes)
    }
}

/// Reads signatures, which must all be on the draft or proposal with `subject_id`.
pub fn read_signatures(paths: &[PathBuf], subject_id: Digest) -> Result<Vec<GroupSignature>> {
    let read_signature = |path: &PathBuf| {
        let signature: GroupSignature = read_document(path)?;
        ensure!(
            signature.subject_id == subject_id,
            "{path:?} is a signature on {:?}, not on {subject_id:?}; ask that group to sign the \
             current file",
            signature.subject_id
        );
        Ok(signature)
    };
    paths.iter().map(read_signature).collect()
}

/// Writes `content` to `path`. Only a file of the same format is replaced, so no key is lost.
pub fn write_document<T: Document>(path: &Path, content: &T) -> Result<()> {
    let has_content = path.metadata().is_ok_and(|metadata| metadata.len() > 0);
    ensure!(
        !has_content || read_format(path).ok().flatten().as_deref() == Some(T::FORMAT),
        "{path:?} exists and is not a {} file; choose another output path",
        T::FORMAT
    );
    fs::write(path, format_document(content)?).with_context(|| format!("cannot write {path:?}"))
}

/// Replaces the regular file at `path` atomically and durably.
pub fn store_document<T: Document>(path: &Path, content: &T) -> Result<()> {
    tiwa_fs::write_public_file(path, format_document(content)?.as_bytes())
        .with_context(|| format!("cannot write {path:?}"))
}

fn format_document<T: Document>(content: &T) -> Result<String> {
    let text = toml::to_string(&DocumentFile { format: T::FORMAT.to_owned(), content })?;
    Ok(format!("# Written by `{}`. It holds no secret.\n{text}", T::SOURCE))
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::encoding::encode;

    use super::*;

    #[test]
    fn group_votes_of_format_1_are_kept_in_format_2() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("votes.toml");
        // One recovery, a nil prevote on epoch 17 in round 2, and no precommit.
        fs::write(&path, "format = 'tiwa-recovery-votes-1'\ncontent = '01011102000000'").unwrap();
        store_document(&path, &Encoded(read_group_votes(&path).unwrap())).unwrap();
        assert_eq!(read_format(&path).unwrap().unwrap(), "tiwa-recovery-votes-2");
        assert_eq!(hex::encode(encode(&read_group_votes(&path).unwrap())), "0001011102000000");
    }
}
