//! The files with which an operator stops an authority's voting, and gets its report.
//!
//! Both are beside the seed, so that an old copy of the data directory cannot undo the stop before
//! the peer has stored the recovery.

use std::{fs, io::ErrorKind, path::PathBuf};

use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::directory::{AuthorityReport, Directory, DirectoryNode};

use crate::{PeerConfig, PeerError, files::replace_file, read_text_file};

impl PeerConfig {
    /// Makes the peer vote on no log that has had `recovery_count` or fewer recoveries.
    pub fn stop_voting(&self, recovery_count: u32) -> Result<(), PeerError> {
        let min_count = self.read_min_recovery_count()?.max(recovery_count + 1);
        replace_file(&self.get_stop_path(), &format!("{min_count}\n"))?;
        match fs::remove_file(self.get_report_path()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.map_err(PeerError::for_file(&self.get_report_path())),
        }
    }

    /// Returns the report that the running peer writes within a second of [`Self::stop_voting`].
    pub fn read_authority_report(&self) -> Option<AuthorityReport> {
        decode(&fs::read(self.get_report_path()).ok()?).ok()
    }

    /// Passes the stop to `node`, and writes its report if that is missing.
    pub(crate) fn apply_voting_stop(&self, node: &mut DirectoryNode) -> Result<(), PeerError> {
        node.stop_voting(self.read_min_recovery_count()?);
        let path = self.get_report_path();
        if !path.exists()
            && let Some(report) = node.create_authority_report()
            && let Err(error) = tiwa_fs::write_public_file(&path, &encode(&report))
        {
            // A peer that exits now serves no seat until the log resumes. The next call retries.
            tracing::warn!(%error, ?path, "cannot write the authority report");
        }
        Ok(())
    }

    /// Removes a stop that `stored_directory` has ended. Otherwise the peer could never vote on a
    /// log that a restore has returned to an epoch before the recovery.
    pub(crate) fn remove_ended_voting_stop(&self, stored_directory: &Directory) {
        let (path, ended_counts) = (self.get_stop_path(), 1..=stored_directory.count_recoveries());
        if self.read_min_recovery_count().is_ok_and(|count| ended_counts.contains(&count))
            && let Err(error) = fs::remove_file(&path)
        {
            tracing::warn!(%error, ?path, "cannot remove the ended voting stop");
        }
    }

    fn read_min_recovery_count(&self) -> Result<u32, PeerError> {
        let path = self.get_stop_path();
        if !path.try_exists().map_err(PeerError::for_file(&path))? {
            return Ok(0);
        }
        read_text_file(&path)?.trim().parse().map_err(PeerError::for_file(&path))
    }

    fn get_stop_path(&self) -> PathBuf {
        self.seed_file.with_file_name("voting-stopped")
    }

    fn get_report_path(&self) -> PathBuf {
        self.seed_file.with_file_name("authority-report")
    }
}
