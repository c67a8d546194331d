//! A partner group's private directory: its key, its last profile and the requests it admitted.

use std::{
    fs::{self, DirBuilder},
    os::unix::fs::DirBuilderExt,
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::{decode, encode},
    hash::Digest,
    secret::Secret,
    signature::SigningKey,
};
use tiwa_peer::create_private_file;
use tiwa_protocol::directory::{Directory, GroupId, GroupProfile};
use zeroize::Zeroizing;

use super::{
    documents::{JoinRequest, read_document, write_document},
    find_group, iter_current_groups,
};

const KEY_FILE_NAME: &str = "group.key";
const PROFILE_FILE_NAME: &str = "profile.toml";
const ADMITTED_DIRECTORY_NAME: &str = "admitted";

#[derive(clap::Args)]
pub struct GroupLocation {
    /// The directory that holds the group's private key
    #[arg(long = "dir", value_name = "DIR", default_value = "group", global = true)]
    pub group_directory: PathBuf,
}

pub struct GroupState {
    pub name: String,
    pub key: SigningKey,
    path: PathBuf,
}

#[derive(Serialize, Deserialize)]
enum EncodedKey {
    V1 { name: String, seed: Secret },
}

impl GroupLocation {
    /// Generates a key. An existing one is never replaced.
    pub fn create_group(&self, name: String) -> Result<GroupState> {
        let key_path = self.get_key_path();
        ensure!(!key_path.exists(), "{key_path:?} already holds a group's key; use another --dir");
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(self.group_directory.join(ADMITTED_DIRECTORY_NAME))
            .with_context(|| format!("cannot create {:?}", self.group_directory))?;
        let key = EncodedKey::V1 { name, seed: Secret::generate(&mut rand::rng()) };
        create_private_file(&key_path, &Zeroizing::new(encode(&key)))?;
        self.open_group()
    }

    pub fn open_group(&self) -> Result<GroupState> {
        let key_path = self.get_key_path();
        let bytes = fs::read(&key_path).map(Zeroizing::new).with_context(|| {
            format!("cannot read {key_path:?}; pass --dir, or run `tiwa group init` first")
        })?;
        let EncodedKey::V1 { name, seed } = decode(&bytes)
            .with_context(|| format!("{key_path:?} is damaged; restore it from a backup"))?;
        let path = self.group_directory.clone();
        Ok(GroupState { name, key: SigningKey::from_secret(&seed), path })
    }

    pub fn get_key_path(&self) -> PathBuf {
        self.group_directory.join(KEY_FILE_NAME)
    }
}

impl GroupState {
    /// Like [`Self::find_group_id`], also for a delegate's key.
    pub fn find_signed_group_id(&self, directory: &Directory) -> Result<GroupId> {
        self.find_delegating_group(directory).map_or_else(|| self.find_group_id(directory), Ok)
    }

    /// Any group can list any key, so the name selects the group.
    fn find_delegating_group(&self, directory: &Directory) -> Option<GroupId> {
        let (group_id, group) = find_group(directory, &self.name).ok()?;
        let key = self.key.verifying_key();
        (group.key != key && directory.get_delegates(group_id).contains(&key)).then_some(group_id)
    }

    pub fn find_group_id(&self, directory: &Directory) -> Result<GroupId> {
        ensure!(
            self.find_delegating_group(directory).is_none(),
            "this is a delegate's key, which only signs and revokes join codes and invitations"
        );
        let (group_id, _) = iter_current_groups(directory)
            .find(|(_, group)| group.key == self.key.verifying_key())
            .context(
                "the network has no group with this key; check --dir and --network, or ask the \
                 groups to run `tiwa network propose add-group`. A delegate's key needs the group's \
                 name, and `tiwa group add-delegate`",
            )?;
        Ok(group_id)
    }

    /// Waits until no other process holds the lock. Dropping the result releases it.
    pub fn lock_directory(&self) -> Result<fs::File> {
        (fs::File::open(&self.path).and_then(|file| file.lock().map(|()| file)))
            .with_context(|| format!("cannot lock {:?}", self.path))
    }

    /// Returns the file of the group's votes on the recoveries of a network.
    pub fn get_votes_path(&self, network_id: Digest) -> PathBuf {
        self.path.join(format!("recovery-votes-{}.toml", hex::encode(&network_id.0[..8])))
    }

    pub fn save_profile(&self, profile: &GroupProfile) -> Result<()> {
        profile.peers.iter().try_for_each(|request| self.record_admission(request))?;
        write_document(&self.path.join(PROFILE_FILE_NAME), profile)
    }

    pub fn load_profile(&self) -> Result<GroupProfile> {
        read_document(&self.path.join(PROFILE_FILE_NAME))
            .context("the group has no profile; run `tiwa group export` first")
    }

    pub fn record_admission(&self, request: &JoinRequest) -> Result<()> {
        let file_name = format!("{}.toml", hex::encode(request.identity_key.0));
        write_document(&self.create_admitted_directory()?.join(file_name), request)
    }

    pub fn list_admissions(&self) -> Result<Vec<JoinRequest>> {
        let entries = fs::read_dir(self.create_admitted_directory()?)?;
        let paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        let is_request = |path: &&PathBuf| path.extension().is_some_and(|suffix| suffix == "toml");
        paths.iter().filter(is_request).map(|path| read_document(path)).collect()
    }

    /// The directory is missing if only the key was restored from a backup.
    fn create_admitted_directory(&self) -> Result<PathBuf> {
        let path = self.path.join(ADMITTED_DIRECTORY_NAME);
        fs::create_dir_all(&path).with_context(|| format!("cannot create {path:?}"))?;
        Ok(path)
    }
}
