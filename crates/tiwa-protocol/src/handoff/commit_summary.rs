//! Digests by which two members find the commits in which they differ.

use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::{Digest, hash_value};

use crate::register::Commit;

const BUCKET_COUNT: usize = 64;

/// One digest of the commits in each bucket of records.
#[derive(Clone, Serialize, Deserialize)]
pub struct CommitSummary {
    /// Random. The digests are linear, so an owner who could predict a missing commit's hash could
    /// cancel it with commits of its own.
    pub salt: Digest,
    /// By bucket index.
    pub digests: Vec<u64>,
}

impl CommitSummary {
    pub(super) fn new(salt: Digest, commits: &[Commit]) -> Self {
        let mut digests = vec![0; BUCKET_COUNT];
        for commit in commits {
            digests[get_bucket_index(commit)] ^=
                hash_value("tiwa/1/audit-commit", &(salt, commit)).to_u64();
        }
        Self { salt, digests }
    }

    /// Removes the `commits` whose bucket has the same digest in this summary.
    pub(super) fn retain_differing_commits(&self, commits: &mut Vec<Commit>) {
        let own = Self::new(self.salt, commits);
        commits.retain(|commit| {
            let bucket_index = get_bucket_index(commit);
            self.digests.get(bucket_index) != own.digests.get(bucket_index)
        });
    }
}

fn get_bucket_index(commit: &Commit) -> usize {
    usize::from(commit.proposal.header.owner_key.0[0]) % BUCKET_COUNT
}
