//! Runs one host's share of the workload, and checks its history.

use std::{fs::File, pin::pin, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use tiwa::{cluster::is_directory_settled, directory_client::DirectoryClient};
use tiwa_client::NetworkView;
use tiwa_crypto::signature::SigningKey;
use tiwa_protocol::directory::{
    Directory, Entry, GroupDecision, GroupId, ParameterChange, PeerStatus,
};
use tokio::{
    sync::watch,
    time::{sleep_until, timeout},
};

use super::{host::HostContext, results::UserResults};
use crate::{
    checker::check_history,
    history::write_history,
    report::MAX_PRINTED_VIOLATIONS,
    run::{
        load::run_arrivals,
        preload::PreloadedWrite,
        read_all_records, reserve_open_files,
        setup::{connect_users, write_records},
        storm::Storm,
        user_releases::get_unix_time_ms,
        users::{OperationLog, Users},
    },
    schedule::{Arrival, Schedule, count_recipients},
};

struct HostLoad<'a> {
    context: &'a HostContext,
    users: Arc<Users>,
    storm: Arc<Storm>,
    results: UserResults,
}

/// Runs until every record is read back, or until `stop_signal`. Either way it checks the history.
pub async fn run_users(
    context: &HostContext,
    writes: Vec<PreloadedWrite>,
    mut directory: watch::Receiver<Directory>,
    stop_signal: impl Future<Output = ()>,
) -> Result<()> {
    let &HostContext { ref plan, host_index, origin, .. } = context;
    let workload = plan.get_host_workload(host_index)?;
    reserve_open_files(&workload, None)?;
    let Schedule { mut record_owners, mut arrivals, releases, check_ins, cancellations, .. } =
        Schedule::from_workload(&workload);
    record_owners.extend(releases.iter().map(|release| release.user_index));
    arrivals.extend(cancellations.into_iter().chain(check_ins));
    arrivals.sort_by_key(|arrival| arrival.offset);

    let mut stop_signal = pin!(stop_signal);
    let network = tokio::select! {
        network = wait_for_network(context, &mut directory) => Arc::new(network?),
        () = &mut stop_signal => bail!("interrupted before every peer had announced itself"),
    };
    eprintln!("every peer was announced after {:.1?}", origin.elapsed());
    let seed = plan.derive_host_seed(host_index);
    let users = Arc::new(Users::new(network, &seed, workload.users, &record_owners, origin));
    let results = UserResults { preloaded_count: writes.len(), ..UserResults::default() };
    writes.into_iter().for_each(|write| users.add_preloaded_write(write));
    let storm =
        Arc::new(Storm::new(users.clone(), releases, &workload, count_recipients(&workload)));
    let mut load = HostLoad { context, users, storm, results };
    let result = tokio::select! {
        result = load.run_operations(arrivals, directory) => result,
        () = stop_signal => Ok(()),
    };
    load.check_results().and(result)
}

/// Returns the first directory for which `is_expected` holds.
async fn wait_for_directory(
    receiver: &mut watch::Receiver<Directory>,
    is_expected: impl Fn(&Directory) -> bool,
) -> Result<Directory> {
    loop {
        let directory = receiver.borrow_and_update().clone();
        if is_expected(&directory) {
            return Ok(directory);
        }
        receiver.changed().await.context("the peers have stopped")?;
    }
}

/// Waits until every peer is announced or silent. The first host with users fixes the link rate.
async fn wait_for_network(
    HostContext { plan, host_index, .. }: &HostContext,
    receiver: &mut watch::Receiver<Directory>,
) -> Result<NetworkView> {
    let network = plan.generate_network();
    let directory = wait_for_directory(receiver, |directory| {
        let mut peers = directory.iter_peers();
        peers.all(|(_, peer)| peer.is_reachable() || peer.status != PeerStatus::Active)
    });
    let directory = directory.await?;
    if plan.is_link_rate_fixed
        && plan.hosts.iter().position(|host| host.has_users) == Some(*host_index)
    {
        let change = ParameterChange::SetMaxLinkRate(plan.link_rate);
        let mut decision = GroupDecision::new(&directory, change);
        for (group, seed) in (0..).map(GroupId).zip(&network.group_seeds) {
            decision.add_signature(directory.network_id(), group, &SigningKey::from_secret(seed));
        }
        let entry = Entry::GroupDecision(decision);
        DirectoryClient::default().submit_entry(directory.clone(), &entry).await?;
    }
    Ok(NetworkView::from_checkpoint(&network.genesis, directory).with_shared_epochs())
}

impl HostLoad<'_> {
    async fn run_operations(
        &mut self,
        arrivals: Vec<Arrival>,
        mut directory: watch::Receiver<Directory>,
    ) -> Result<()> {
        let Self { context, users, storm, results } = self;
        let &HostContext { ref plan, origin, origin_ms, .. } = *context;
        let start = origin + plan.convert_offset(0.0);
        connect_users(users, 0..users.count_users()).await?;
        // An envelope is randomized, so releases cannot be preloaded on each host.
        let start_ms = origin_ms + 1000 * u64::from(plan.setup_s);
        let releases = [storm.plan_releases(None), storm.plan_releases(Some(start_ms))].concat();
        write_records(None, users, releases).await?;
        eprintln!("the users were ready after {:.1?}", origin.elapsed());
        results.start_lag = start.elapsed();
        sleep_until(start).await;
        let recipient_tasks = storm.start_recipients();
        results.samples = run_arrivals(users.clone(), arrivals, start).await;
        context.writer.write_results(results)?;

        let end = origin + plan.convert_offset(plan.workload.duration_s);
        sleep_until(end).await;
        let settled = wait_for_directory(&mut directory, is_directory_settled);
        if let Ok(result) = timeout(Duration::from_secs(plan.recovery_s.into()), settled).await {
            results.recovery = Some(result.map(|_| end.elapsed())?);
        }
        storm.stop_recipients(recipient_tasks, get_unix_time_ms()).await;
        read_all_records(users, users.records.len()).await?;
        results.is_complete = true;
        Ok(())
    }

    fn check_results(self) -> Result<()> {
        let OperationLog { history, saved_versions, .. } = self.users.take_log();
        let check = check_history(&history);
        let examples = check.violations.iter().take(MAX_PRINTED_VIOLATIONS);
        let mut results = UserResults {
            release_delays: self.storm.count_outcomes(&mut Default::default()),
            saved_versions,
            violation_examples: examples.map(ToString::to_string).collect(),
            lost_record_count: check.lost_record_count,
            ..self.results
        };
        for violation in &check.violations {
            *results.violation_counts.entry(violation.kind.to_string()).or_default() += 1;
        }
        self.context.writer.write_results(&results)?;
        if let Some(path) = &self.context.history_path {
            File::create(path)
                .and_then(|file| write_history(file, &history))
                .with_context(|| format!("cannot write {path:?}"))?;
        }
        eprintln!("checked {} operations: {} violations", history.len(), check.violations.len());
        Ok(())
    }
}
