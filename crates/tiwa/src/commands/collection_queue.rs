//! Runs an inbox's downloads, so that one that is slow or unavailable delays no other.

use std::{
    collections::{BTreeSet, VecDeque},
    pin::pin,
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::time::timeout;

use super::inbox::MAX_CONCURRENT_COLLECTIONS;

/// After this long without a result, the running downloads continue in the background.
const FOREGROUND_TIMEOUT: Duration = Duration::from_secs(30);

/// A download with its release's ID. The number is its position in the queue.
type Job<'a, T> = BoxFuture<'a, (usize, String, T)>;

pub struct CollectionQueue<'a, T> {
    added_count: usize,
    /// The downloads whose results are not taken.
    ids: BTreeSet<String>,
    waiting: VecDeque<(usize, Job<'a, T>)>,
    running: FuturesUnordered<Job<'a, T>>,
    finished: Vec<(usize, String, T)>,
}

impl<'a, T: 'a> CollectionQueue<'a, T> {
    pub fn new() -> Self {
        let (waiting, running, finished) = Default::default();
        Self { added_count: 0, ids: BTreeSet::new(), waiting, running, finished }
    }

    /// Queues `download`, unless the queue has one for `id`.
    pub fn add_download(&mut self, id: String, download: impl Future<Output = T> + Send + 'a) {
        if self.ids.insert(id.clone()) {
            let position = self.added_count;
            self.added_count += 1;
            self.waiting
                .push_back((position, download.map(move |result| (position, id, result)).boxed()));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    /// Returns once each queued download has ended or is in the background.
    pub async fn start_downloads(&mut self) {
        let mut foreground = BTreeSet::new();
        loop {
            while foreground.len() < MAX_CONCURRENT_COLLECTIONS
                && let Some((position, job)) = self.waiting.pop_front()
            {
                foreground.insert(position);
                self.running.push(job);
            }
            if foreground.is_empty() {
                return;
            }
            match timeout(FOREGROUND_TIMEOUT, self.running.next()).await {
                Ok(Some(output)) => {
                    foreground.remove(&output.0);
                    self.finished.push(output);
                }
                _ => foreground.clear(),
            }
        }
    }

    /// Waits for the downloads in the background.
    pub async fn finish_downloads(&mut self) {
        while let Some(output) = self.running.next().await {
            self.finished.push(output);
        }
    }

    /// Runs `future` together with the downloads in the background.
    pub async fn run_concurrently<R>(&mut self, future: impl Future<Output = R>) -> R {
        let mut future = pin!(future);
        tokio::select! {
            result = &mut future => result,
            () = self.finish_downloads() => future.await,
        }
    }

    /// Returns the IDs and results of the downloads that have ended, in the order of the queue.
    pub fn take_results(&mut self) -> Vec<(String, T)> {
        self.finished.sort_by_key(|&(position, ..)| position);
        let results = Vec::from_iter(self.finished.drain(..).map(|(_, id, result)| (id, result)));
        results.iter().for_each(|(id, _)| _ = self.ids.remove(id));
        results
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unavailable_releases_block_no_other_and_continue_in_the_background() {
        let (mut queue, outage) = (CollectionQueue::new(), Duration::from_secs(600));
        for expected_id in ["first scan", "second scan"] {
            for index in 0..=MAX_CONCURRENT_COLLECTIONS {
                queue.add_download(index.to_string(), async move { sleep(outage).await });
            }
            queue.add_download(expected_id.to_owned(), async {});
            queue.start_downloads().await;
            assert_eq!(queue.take_results(), [(expected_id.to_owned(), ())]);
        }
        queue.run_concurrently(sleep(outage)).await;
        assert_eq!(queue.take_results().len(), MAX_CONCURRENT_COLLECTIONS + 1);
        assert!(queue.is_empty());
    }
}
