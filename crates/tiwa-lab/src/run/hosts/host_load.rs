//! Runs one host's share of the workload, and checks its history.

use std::{cell::RefCell, collections::HashSet, fs::File, pin::pin, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use tiwa::{cluster::is_directory_settled, directory_client::DirectoryClient};
use tiwa_client::{NetworkView, WalletStore};
use tiwa_crypto::signature::SigningKey;
use tiwa_protocol::directory::{
    Directory, Entry, GroupDecision, GroupId, ParameterChange, PeerStatus,
};
use tokio::{
    sync::watch,
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    host::HostContext,
    host_preload::HostSchedule,
    issuers::{list_issuers, withdraw_vouchers},
    machines::Phase,
    results::{SAVE_INTERVAL, UserResults, select_examples},
};
use crate::{
    checker::check_history,
    history::write_history,
    run::{
        load::{SampleLog, run_arrivals},
        preload::PreloadedWrite,
        read_back_records, reserve_open_files,
        setup::{connect_users_gradually, write_records},
        storm::Storm,
        user_releases::get_unix_time_ms,
        users::{OperationLog, Users},
    },
    schedule::{Arrival, OperationKind, Schedule, count_recipients},
};

const SPARE_VOUCHER_COUNT: usize = 16;
/// Of the set-up time that remains, this share is for connecting the users.
const CONNECTION_SHARE: f64 = 0.75;

struct HostLoad<'a> {
    context: &'a HostContext,
    users: Arc<Users>,
    storm: Arc<Storm>,
    results: RefCell<UserResults>,
    samples: SampleLog,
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
    let HostSchedule { schedule, is_read_back } = HostSchedule::generate(plan, host_index)?;
    let Schedule { mut record_owners, mut arrivals, releases, check_ins, cancellations, .. } =
        schedule;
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
    let phases = [(Phase::PeerStart, origin.elapsed())].into();
    let results =
        UserResults { preloaded_count: is_read_back.len(), phases, ..UserResults::default() };
    writes.into_iter().for_each(|write| users.add_preloaded_write(write));
    let storm =
        Arc::new(Storm::new(users.clone(), releases, &workload, count_recipients(&workload)));
    let load =
        HostLoad { context, users, storm, results: results.into(), samples: SampleLog::default() };
    let result = tokio::select! {
        result = load.run_operations(arrivals, &is_read_back, directory) => result,
        result = load.save_results_repeatedly() => result,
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

/// Waits until every peer is announced or silent. The first host with users then limits the link
/// rate and names the issuers.
async fn wait_for_network(
    HostContext { plan, host_index, .. }: &HostContext,
    receiver: &mut watch::Receiver<Directory>,
) -> Result<NetworkView> {
    let network = plan.generate_network();
    let directory = wait_for_directory(receiver, |directory| {
        let mut peers = directory.iter_peers();
        peers.all(|(_, peer)| peer.is_reachable() || peer.status != PeerStatus::Active)
    });
    let mut directory = directory.await?;
    let issuers = list_issuers(plan, &network.genesis.genesis);
    let requires_tokens = !issuers.is_empty();
    let changes = [
        plan.max_link_rate.map(ParameterChange::SetMaxLinkRate),
        requires_tokens.then_some(ParameterChange::SetIssuers(issuers)),
    ];
    for change in
        changes.into_iter().flatten().filter(|_| plan.get_rank_share(*host_index).index == 0)
    {
        let mut decision = GroupDecision::new(&directory, change);
        for (group, seed) in (0..).map(GroupId).zip(&network.group_seeds) {
            decision.add_signature(directory.network_id(), group, &SigningKey::from_secret(seed));
        }
        let entry = Entry::GroupDecision(decision);
        directory = DirectoryClient::default().submit_entry(directory, &entry).await?;
    }
    let directory =
        wait_for_directory(receiver, |it| it.requires_tokens() == requires_tokens).await?;
    Ok(NetworkView::from_checkpoint(&network.genesis, directory))
}

impl HostLoad<'_> {
    async fn run_operations(
        &self,
        arrivals: Vec<Arrival>,
        is_read_back: &[bool],
        mut directory: watch::Receiver<Directory>,
    ) -> Result<()> {
        let Self { context, users, storm, results, samples } = self;
        let plan = &context.plan;
        let timed_part = plan.get_timed_part();
        let [start, end] = [timed_part.start, timed_part.end].map(|time| context.origin + time);
        if !plan.issuer_keys.is_empty() {
            let (record_count, latest) = (users.records.len(), directory.borrow().clone());
            let withdrawal = self.fill_wallet(latest, record_count - is_read_back.len());
            self.time_phase(Phase::Vouchers, withdrawal).await?;
        }
        let duration = start.saturating_duration_since(Instant::now()).mul_f64(CONNECTION_SHARE);
        let connections = connect_users_gradually(users, duration);
        // An envelope is randomized, so releases cannot be preloaded on each host.
        let releases = [None, Some(context.get_start_ms())].map(|it| storm.plan_releases(it));
        tokio::try_join!(
            self.time_phase(Phase::UserConnection, connections),
            self.time_phase(Phase::ReleaseWrites, write_records(None, users, releases.concat())),
        )?;
        eprintln!("the users were ready after {:.1?}", context.origin.elapsed());
        results.borrow_mut().start_lag = start.elapsed();
        sleep_until(start).await;
        let recipient_tasks = storm.start_recipients();
        let writes = arrivals.iter().filter(|arrival| arrival.kind != OperationKind::Read);
        let written: HashSet<_> = writes.map(|arrival| arrival.record_index).collect();
        // Writing the results blocks this task, which must not delay an arrival.
        let load =
            JoinSet::from_iter([run_arrivals(users.clone(), arrivals, start, samples.clone())]);
        sleep_until(end).await;
        self.time_phase(Phase::LastOperations, load.join_all()).await;
        eprintln!("the last operation ended after {:.1?}", context.origin.elapsed());

        let settled = wait_for_directory(&mut directory, is_directory_settled);
        if let Ok(result) = timeout(Duration::from_secs(plan.recovery_s.into()), settled).await {
            results.borrow_mut().recovery = Some(result.map(|_| end.elapsed())?);
        }
        storm.stop_recipients(recipient_tasks, get_unix_time_ms()).await;
        let indexes = (0..users.records.len()).filter(|&it| is_read_back.get(it) != Some(&false));
        // If the host is stopped early, it has read the records that are most at risk: the releases,
        // which have the last indexes, and then the other changed ones.
        let (mut indexes, unwritten): (Vec<_>, Vec<_>) = indexes
            .rev()
            .partition(|index| written.contains(index) || *index >= is_read_back.len());
        indexes.extend(unwritten);
        self.time_phase(Phase::FinalReads, read_back_records(users, indexes)).await?;
        results.borrow_mut().is_complete = true;
        Ok(())
    }

    async fn fill_wallet(&self, directory: Directory, new_record_count: usize) -> Result<()> {
        let plan = self.context.plan.clone();
        // A write whose issuer does not answer uses another voucher.
        let voucher_count =
            u32::try_from(new_record_count + new_record_count / 4 + SPARE_VOUCHER_COUNT)?;
        let wallet = spawn_blocking(move || {
            let group_seed = &plan.generate_network().group_seeds[0];
            withdraw_vouchers(&plan.issuer_keys, group_seed, &directory, voucher_count)
        });
        let wallet = wallet.await??;
        self.users.wallet_store.update_wallet(&|stored| stored.clone_from(&wallet))?;
        Ok(())
    }

    async fn time_phase<T>(&self, phase: Phase, future: impl Future<Output = T>) -> T {
        let start = Instant::now();
        let output = future.await;
        self.results.borrow_mut().phases.insert(phase, start.elapsed());
        output
    }

    /// Returns only after an error.
    async fn save_results_repeatedly(&self) -> Result<()> {
        loop {
            sleep(SAVE_INTERVAL).await;
            let samples = self.samples.lock_samples().clone();
            let results = UserResults { samples, ..self.results.borrow().clone() };
            self.context.writer.write_results(&results)?;
        }
    }

    fn check_results(self) -> Result<()> {
        let OperationLog { history, saved_versions, .. } = self.users.take_log();
        let check = check_history(&history);
        let mut results = UserResults {
            release_delays: self.storm.count_outcomes(&mut Default::default()),
            saved_versions,
            lost_record_count: check.lost_record_count,
            samples: self.samples.lock_samples().clone(),
            ..self.results.take()
        };
        for violation in &check.violations {
            *results.violation_counts.entry(violation.kind.to_string()).or_default() += 1;
        }
        let examples = check.violations.iter().map(ToString::to_string).collect();
        results.violation_examples = select_examples(examples, &results.violation_counts);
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
