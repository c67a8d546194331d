//! The systemd unit of a peer, and the user that it runs as.

use std::{
    os::unix::fs::MetadataExt,
    path::Path,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use nix::unistd::{Gid, Uid, setegid, seteuid, setgid, setgroups, setuid};

const UNIT_NAME: &str = "tiwa-peer";

/// The owner of a peer's directory, for a command that root runs.
pub struct PeerUser(Option<(Uid, Gid)>);

impl PeerUser {
    /// Makes root act as the owner of the directory of `config_path`, so that the peer can read the
    /// files that the command creates.
    pub fn switch_to_owner(config_path: &Path) -> Result<Self> {
        let metadata = config_path.with_file_name(".").metadata().ok();
        let owner = metadata.filter(|metadata| Uid::effective().is_root() && metadata.uid() != 0);
        let user = Self(owner.map(|it| (Uid::from_raw(it.uid()), Gid::from_raw(it.gid()))));
        user.set_effective_ids()?;
        Ok(user)
    }

    fn set_effective_ids(&self) -> Result<()> {
        let Some((uid, gid)) = self.0 else { return Ok(()) };
        (setgroups(&[]).and_then(|()| setegid(gid)).and_then(|()| seteuid(uid)))
            .with_context(|| format!("cannot switch to user {uid}"))
    }

    fn restore_root(&self) -> nix::Result<()> {
        self.0.map_or(Ok(()), |_| seteuid(Uid::from_raw(0)))
    }

    /// Makes the switch permanent.
    pub fn drop_privileges(self) -> Result<()> {
        let Some((uid, gid)) = self.0 else { return Ok(()) };
        (self.restore_root().and_then(|()| setgid(gid)).and_then(|()| setuid(uid)))
            .with_context(|| format!("cannot switch to user {uid}"))
    }

    /// Starts the unit, now and at every boot.
    pub fn enable_service(&self) -> Result<()> {
        self.restore_root()?;
        let mut command = Command::new("systemctl");
        let status = command.args(["enable", "--now", UNIT_NAME]).stdout(Stdio::null()).status();
        self.set_effective_ids()?;
        ensure!(
            status.is_ok_and(|status| status.success()),
            "the peer is set up, but its service did not start; run \
             `sudo systemctl enable --now {UNIT_NAME}`"
        );
        Ok(())
    }
}

/// Whether systemd runs, and has a unit for the peer that `config_path` configures.
pub fn has_service(config_path: &Path) -> bool {
    let mut command = Command::new("systemctl");
    let output = command.args(["show", "--property=ExecStart", UNIT_NAME]).output();
    output.ok().zip(std::path::absolute(config_path).ok()).is_some_and(|(output, path)| {
        String::from_utf8_lossy(&output.stdout).contains(&format!("--config {} ", path.display()))
    })
}
