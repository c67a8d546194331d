//! Divides a guard's window of circuits equally among source addresses, and then among the
//! connections of one address. Requests wait only while the window is full.

use std::collections::{BTreeMap, VecDeque};

use crate::{
    link::{LinkId, SourceId},
    time::MonotonicTime,
};

/// Most waiting requests of all clients together.
const MAX_QUEUED_REQUESTS: usize = 2048;

/// Names a client's connection. Its circuits still count against the source after it has closed.
pub(super) type ClientKey = (SourceId, LinkId);

pub(super) struct FairQueue<Request> {
    /// Only those with open circuits or waiting requests.
    sources: BTreeMap<SourceId, Source<Request>>,
    open_count: usize,
    queued_count: usize,
}

struct Source<Request> {
    clients: BTreeMap<LinkId, Client<Request>>,
    open_count: usize,
    queued_count: usize,
}

struct Client<Request> {
    /// With the time of arrival.
    queue: VecDeque<(MonotonicTime, Request)>,
    open_count: usize,
}

impl<Request> FairQueue<Request> {
    pub fn new() -> Self {
        Self { sources: BTreeMap::new(), open_count: 0, queued_count: 0 }
    }

    /// If the queue overflows, returns the newest request of the source that has the most waiting.
    pub fn push_request(
        &mut self,
        (source_id, link_id): ClientKey,
        request: Request,
        now: MonotonicTime,
    ) -> Option<Request> {
        let source = self.sources.entry(source_id).or_insert_with(|| Source {
            clients: BTreeMap::new(),
            open_count: 0,
            queued_count: 0,
        });
        let client = source.clients.entry(link_id);
        let client = client.or_insert_with(|| Client { queue: VecDeque::new(), open_count: 0 });
        client.queue.push_back((now, request));
        source.queued_count += 1;
        self.queued_count += 1;
        if self.queued_count <= MAX_QUEUED_REQUESTS {
            return None;
        }
        let (&source_id, source) =
            self.sources.iter().max_by_key(|(_, other)| other.queued_count)?;
        let (&link_id, _) = source.clients.iter().max_by_key(|(_, client)| client.queue.len())?;
        self.update_client((source_id, link_id), |client| Some(client.queue.pop_back()?.1))
    }

    /// Returns the next request that may open a circuit, and counts that circuit as open.
    ///
    /// A client below its share of `window_size` never waits for others' circuits to end, so the
    /// window can be exceeded until they have.
    pub fn pop_request(&mut self, window_size: usize) -> Option<Request> {
        if self.queued_count == 0 {
            return None;
        }
        let sources = self.sources.iter().filter(|(_, source)| source.queued_count > 0);
        let source_share = window_size.div_ceil(self.sources.len());
        let candidates = sources.filter_map(|(&source_id, source)| {
            let clients = source.clients.iter().filter(|(_, client)| !client.queue.is_empty());
            let (&link_id, client) = clients.min_by_key(|(_, client)| client.open_count)?;
            let is_below_share = source.open_count < source_share
                || client.open_count < source_share / source.clients.len()
                    && source.open_count < 2 * source_share;
            (is_below_share || self.open_count < window_size)
                .then_some((source.open_count, (source_id, link_id)))
        });
        let (_, key) = candidates.min()?;
        self.update_client(key, |client| {
            client.open_count += 1;
            Some(client.queue.pop_front()?.1)
        })
    }

    /// Reverses the count of one [`Self::pop_request`].
    pub fn release_circuit(&mut self, key: ClientKey) {
        self.update_client(key, |client| client.open_count -= 1);
    }

    /// Removes the requests for whose time of arrival `is_expired` is true.
    pub fn take_expired(&mut self, is_expired: impl Fn(MonotonicTime) -> bool) -> Vec<Request> {
        let sources = self.sources.iter().filter(|(_, source)| source.queued_count > 0);
        let keys: Vec<_> = sources
            .flat_map(|(&id, source)| source.clients.keys().map(move |&link_id| (id, link_id)))
            .collect();
        let mut expired = Vec::new();
        for key in keys {
            self.update_client(key, |client| {
                let count = client.queue.partition_point(|&(arrived_at, _)| is_expired(arrived_at));
                expired.extend(client.queue.drain(..count).map(|(_, request)| request));
            });
        }
        expired
    }

    /// Applies `update`, adjusts the totals, and forgets the client if it is then idle.
    fn update_client<T>(
        &mut self,
        (source_id, link_id): ClientKey,
        update: impl FnOnce(&mut Client<Request>) -> T,
    ) -> T {
        let source = self.sources.get_mut(&source_id).expect("a busy client's source is listed");
        let client = source.clients.get_mut(&link_id).expect("a busy client is listed");
        let (old_open_count, old_queued_count) = (client.open_count, client.queue.len());
        let output = update(client);
        for total in [&mut source.open_count, &mut self.open_count] {
            *total = *total + client.open_count - old_open_count;
        }
        for total in [&mut source.queued_count, &mut self.queued_count] {
            *total = *total + client.queue.len() - old_queued_count;
        }
        if client.open_count == 0 && client.queue.is_empty() {
            source.clients.remove(&link_id);
        }
        if source.clients.is_empty() {
            self.sources.remove(&source_id);
        }
        output
    }
}
