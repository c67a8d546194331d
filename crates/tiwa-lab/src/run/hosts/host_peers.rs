//! Creates one host's peers with their preloaded stores, or opens existing ones.

use std::{
    env, fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tiwa::cluster::{LocalCluster, PeerAddress};
use tiwa_client::vault::write_private_file;
use tiwa_crypto::{
    encoding::{decode, encode},
    hash::Digest,
};
use tokio::runtime::Runtime;

use super::{
    audit::ShardDigests, host_preload::preload_host, issuers::install_issuer_keys, plan::Plan,
    results::hash_plan,
};
use crate::run::preload::PreloadedWrite;

/// Exists from the end of `tiwa-lab hosts preload` until the peers first run.
const PRELOAD_FILE_NAME: &str = "preload";

/// The arguments of `tiwa-lab hosts preload`, which `tiwa-lab hosts run` has too.
#[derive(Debug, clap::Args)]
pub struct PeerOptions {
    /// The output of `tiwa-lab hosts plan`.
    #[arg(value_name = "PLAN.json")]
    pub plan: PathBuf,
    /// This host's position in the hosts file, from 0.
    #[arg(long, value_name = "INDEX")]
    pub host: usize,
    /// Holds the peers' disks and logs. If they have run already, they restart.
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
}

/// The results of [`preload_host`]. A restart has none.
#[derive(Default, Serialize, Deserialize)]
pub struct Preload {
    pub writes: Vec<PreloadedWrite>,
    pub expected: ShardDigests,
    pub duration: Option<Duration>,
}

impl PeerOptions {
    pub fn load_plan(&self) -> Result<Plan> {
        let plan = Plan::load(&self.plan)?;
        ensure!(self.host < plan.hosts.len(), "--host must be below {}", plan.hosts.len());
        Ok(plan)
    }
}

/// Runs `tiwa-lab hosts preload`.
pub fn save_preload(options: &PeerOptions) -> Result<()> {
    let (plan, directory) = (options.load_plan()?, &options.dir);
    ensure!(
        !LocalCluster::exists(directory),
        "{directory:?} already holds peers; name a new --dir"
    );
    let runtime = Runtime::new().context("cannot start the async runtime")?;
    let (_, preload) = runtime.block_on(open_peers(&plan, options))?;
    let path = directory.join(PRELOAD_FILE_NAME);
    write_private_file(&path, &encode(&((hash_plan(&plan), options.host), preload)))
        .with_context(|| format!("cannot write {path:?}"))
}

/// Preloads the peers, unless `options.dir` has them.
pub async fn open_peers(plan: &Plan, options: &PeerOptions) -> Result<(LocalCluster, Preload)> {
    let executable = env::current_exe().context("cannot find this executable")?;
    let (directory, path) = (&options.dir, options.dir.join(PRELOAD_FILE_NAME));
    if !LocalCluster::exists(directory) {
        return create_peers(plan, options, executable).await;
    }
    let cluster = LocalCluster::open(directory, &executable)?;
    if !path.exists() {
        ensure!(
            !plan.hosts[options.host].has_users
                && cluster.genesis().genesis == plan.generate_network().genesis.genesis,
            "{directory:?} already holds peers, and only a no-users host of the same plan can \
             restart; name a new --dir"
        );
        return Ok((cluster, Preload::default()));
    }
    let bytes = fs::read(&path).with_context(|| format!("cannot read {path:?}"))?;
    let (header, preload): ((Digest, usize), Preload) =
        decode(&bytes).with_context(|| format!("{path:?} is from another tiwa-lab"))?;
    ensure!(
        header == (hash_plan(plan), options.host),
        "{directory:?} was preloaded for another plan or --host"
    );
    fs::remove_file(&path).with_context(|| format!("cannot delete {path:?}"))?;
    Ok((cluster, preload))
}

async fn create_peers(
    plan: &Plan,
    options: &PeerOptions,
    executable: PathBuf,
) -> Result<(LocalCluster, Preload)> {
    let (start, network) = (Instant::now(), plan.generate_network());
    let peers: Vec<_> = (plan.locate_peers().into_iter().enumerate())
        .filter(|&(_, (host_index, _))| host_index == options.host)
        .map(|(position, location)| (position, plan.get_address(location)))
        .map(|(position, listen)| (position, PeerAddress { listen, advertised: listen }))
        .collect();
    let cluster = LocalCluster::create_subset(&options.dir, &executable, network.clone(), &peers)?;
    install_issuer_keys(plan, options.host, &cluster)?;
    let (writes, expected) =
        preload_host(plan, options.host, &cluster, &network.peer_seeds).await?;
    eprintln!("preloaded {} peers in {:.1?}", peers.len(), start.elapsed());
    Ok((cluster, Preload { writes, expected, duration: Some(start.elapsed()) }))
}
