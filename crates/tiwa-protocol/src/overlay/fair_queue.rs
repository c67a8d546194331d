//! Divides a guard's window of cells equally among source addresses, and then among the
//! connections of one address. Requests wait only while the window is full.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::hedge_control::MAX_SMALL_CIRCUIT_CELLS;
use crate::{
    link::{LinkId, SourceId},
    time::MonotonicTime,
};

/// A client's requests fail when none of them has left the queue for this long.
pub(super) const MAX_QUEUE_DELAY: Duration = Duration::from_secs(5);
/// A longer wait shows that the network carries less than the guard admits.
pub(super) const BACKLOG_DELAY: Duration = Duration::from_millis(1500);
/// Most cells that the waiting requests of all clients hold in memory.
const MAX_HELD_CELLS: usize = 32_768;

/// Names a client's connection. Its circuits still count against the source after it has closed.
pub(super) type ClientKey = (SourceId, LinkId);

/// The size of a waiting request.
#[derive(Clone, Copy)]
pub(super) struct RequestSize {
    /// The cells of the request.
    pub held_cells: usize,
    /// Those and the cells of the expected reply, which count against the window.
    pub expected_cells: usize,
}

pub(super) struct FairQueue<Request> {
    /// Only those with open circuits or waiting requests.
    sources: BTreeMap<SourceId, Source<Request>>,
    totals: CellCounts,
    /// The part of `totals.open` that is of small circuits.
    open_small_cells: usize,
    is_turn_of_backlog: bool,
}

#[derive(Clone, Copy, Default)]
struct CellCounts {
    /// The expected cells of open circuits.
    open: usize,
    /// The expected cells of waiting requests.
    queued: usize,
    held: usize,
}

struct Source<Request> {
    clients: BTreeMap<LinkId, Client<Request>>,
    totals: CellCounts,
}

struct Client<Request> {
    /// Small requests, which go first, and large ones. Each has its time of arrival.
    queues: [VecDeque<(MonotonicTime, RequestSize, Request)>; 2],
    /// When a request last left the queues, or they were last empty.
    served_at: MonotonicTime,
    totals: CellCounts,
}

impl<Request> Client<Request> {
    fn remove_request(&mut self, class: usize, index: usize) -> Option<(RequestSize, Request)> {
        let (_, size, request) = self.queues[class].remove(index)?;
        self.totals.queued -= size.expected_cells;
        self.totals.held -= size.held_cells;
        Some((size, request))
    }

    /// Returns the time of arrival and the class of the request that has waited longest.
    fn find_oldest_request(&self) -> Option<(MonotonicTime, usize)> {
        (0..2).filter_map(|class| Some((self.queues[class].front()?.0, class))).min()
    }
}

impl<Request> FairQueue<Request> {
    pub fn new() -> Self {
        Self {
            sources: BTreeMap::new(),
            totals: CellCounts::default(),
            open_small_cells: 0,
            is_turn_of_backlog: false,
        }
    }

    pub fn has_requests(&self) -> bool {
        self.totals.queued > 0
    }

    /// Returns the expected cells of all open circuits.
    pub fn count_open_cells(&self) -> usize {
        self.totals.open
    }

    pub fn push_request(
        &mut self,
        key @ (source_id, link_id): ClientKey,
        request: Request,
        size: RequestSize,
        now: MonotonicTime,
    ) {
        let totals = CellCounts::default();
        let source = self.sources.entry(source_id);
        let source = source.or_insert_with(|| Source { clients: BTreeMap::new(), totals });
        let create_client = || Client { queues: Default::default(), served_at: now, totals };
        source.clients.entry(link_id).or_insert_with(create_client);
        self.update_client(key, |client| {
            if client.totals.queued == 0 {
                client.served_at = now;
            }
            let class = usize::from(size.expected_cells > MAX_SMALL_CIRCUIT_CELLS);
            client.queues[class].push_back((now, size, request));
            client.totals.queued += size.expected_cells;
            client.totals.held += size.held_cells;
        });
    }

    /// While the queue overflows, removes the newest request of the source that holds the most.
    pub fn take_overflow(&mut self) -> Option<Request> {
        if self.totals.held <= MAX_HELD_CELLS {
            return None;
        }
        let (&source_id, source) = self.sources.iter().max_by_key(|(_, it)| it.totals.held)?;
        let (&link_id, _) = source.clients.iter().max_by_key(|(_, it)| it.totals.held)?;
        self.update_client((source_id, link_id), |client| {
            let class = usize::from(!client.queues[1].is_empty());
            Some(client.remove_request(class, client.queues[class].len() - 1)?.1)
        })
    }

    /// Returns the next request that may open a circuit, and counts that circuit as open.
    ///
    /// Small requests, and those of a client below its share, may exceed `window_cells` by a quarter,
    /// so they do not wait for a flood's circuits to end. A backlog gets every second turn in order
    /// of arrival, so that newer and smaller operations cannot starve admitted ones.
    pub fn pop_request(&mut self, window_cells: usize, now: MonotonicTime) -> Option<Request> {
        let max_cells = window_cells + window_cells / 4;
        // After the window has shrunk, the large circuits beyond it do not block small ones.
        let large_cells = self.totals.open - self.open_small_cells;
        if !self.has_requests()
            || self.open_small_cells + large_cells.min(window_cells) >= max_cells
        {
            return None;
        }
        let has_large_room = self.totals.open < max_cells;
        let source_share = window_cells.div_ceil(self.sources.len());
        let candidates = self.iter_waiting_clients().filter_map(|(key, source, client)| {
            let class = usize::from(client.queues[0].is_empty());
            let is_below_share = source.totals.open < source_share
                || client.totals.open < source_share / source.clients.len();
            let may_exceed = class == 0 || (is_below_share && has_large_room);
            (may_exceed || self.totals.open < window_cells).then_some((
                source.totals.open,
                client.totals.open,
                key,
                class,
            ))
        });
        let (_, _, key, class) = candidates.min()?;
        self.is_turn_of_backlog = !self.is_turn_of_backlog;
        let backlog =
            (self.is_turn_of_backlog && has_large_room).then(|| self.find_backlog(now)).flatten();
        let (key, class) = backlog.unwrap_or((key, class));
        let (size, request) = self.update_client(key, |client| {
            let (size, request) = client.remove_request(class, 0)?;
            client.totals.open += size.expected_cells;
            client.served_at = now;
            Some((size, request))
        })?;
        self.open_small_cells += count_small_cells(size.expected_cells);
        Some(request)
    }

    /// Reverses the count of one [`Self::pop_request`].
    pub fn release_circuit(&mut self, key: ClientKey, expected_cells: usize) {
        self.open_small_cells -= count_small_cells(expected_cells);
        self.update_client(key, |client| client.totals.open -= expected_cells);
    }

    /// Whether `cell_count` more cells would exceed the client's share of the window, while a whole
    /// window of other clients' requests waits.
    pub fn is_backlogged(
        &self,
        (source_id, link_id): ClientKey,
        cell_count: usize,
        window_cells: usize,
    ) -> bool {
        let source = self.sources.get(&source_id);
        let client = source.and_then(|source| source.clients.get(&link_id));
        let own = client.map(|client| client.totals).unwrap_or_default();
        let source_count = self.sources.len() + usize::from(source.is_none());
        let client_count = source.map_or(0, |it| it.clients.len()) + usize::from(client.is_none());
        self.totals.queued - own.queued > window_cells
            && own.open + own.queued + cell_count > window_cells / source_count / client_count
    }

    /// Whether some request has been waiting for `duration`. If `is_small`, only small ones count,
    /// since those go first.
    pub fn has_waited(&self, duration: Duration, is_small: bool, now: MonotonicTime) -> bool {
        let class_count = if is_small { 1 } else { 2 };
        let mut queues =
            self.iter_waiting_clients().flat_map(|(.., client)| &client.queues[..class_count]);
        queues.any(|queue| {
            queue.front().is_some_and(|&(arrived_at, ..)| now >= arrived_at + duration)
        })
    }

    /// Removes the requests of the clients that have not been served for [`MAX_QUEUE_DELAY`].
    pub fn take_expired(&mut self, now: MonotonicTime) -> Vec<Request> {
        let clients = self.iter_waiting_clients();
        let expired = clients.filter(|(.., client)| now >= client.served_at + MAX_QUEUE_DELAY);
        let keys = Vec::from_iter(expired.map(|(key, ..)| key));
        keys.into_iter().flat_map(|key| self.take_requests(key)).collect()
    }

    /// Removes all waiting requests of a client.
    pub fn take_requests(&mut self, key @ (source_id, link_id): ClientKey) -> Vec<Request> {
        if !self.sources.get(&source_id).is_some_and(|it| it.clients.contains_key(&link_id)) {
            return Vec::new();
        }
        self.update_client(key, |client| {
            (client.totals.queued, client.totals.held) = (0, 0);
            let requests = std::mem::take(&mut client.queues).into_iter().flatten();
            requests.map(|(_, _, request)| request).collect()
        })
    }

    fn iter_waiting_clients(
        &self,
    ) -> impl Iterator<Item = (ClientKey, &Source<Request>, &Client<Request>)> {
        let sources = self.sources.iter().filter(|(_, source)| source.totals.queued > 0);
        sources.flat_map(|(&source_id, source)| {
            let clients = source.clients.iter().filter(|(_, client)| client.totals.queued > 0);
            clients.map(move |(&link_id, client)| ((source_id, link_id), source, client))
        })
    }

    /// Returns the client and the class of the oldest request, if it has waited [`BACKLOG_DELAY`].
    fn find_backlog(&self, now: MonotonicTime) -> Option<(ClientKey, usize)> {
        let oldest_requests = (self.iter_waiting_clients())
            .filter_map(|(key, _, client)| Some((client.find_oldest_request()?, key)));
        let ((arrived_at, class), key) = oldest_requests.min()?;
        (now >= arrived_at + BACKLOG_DELAY).then_some((key, class))
    }

    /// Applies `update`, adjusts the totals, and forgets the client if it is then idle.
    fn update_client<T>(
        &mut self,
        (source_id, link_id): ClientKey,
        update: impl FnOnce(&mut Client<Request>) -> T,
    ) -> T {
        let source = self.sources.get_mut(&source_id).expect("a busy client's source is listed");
        let client = source.clients.get_mut(&link_id).expect("a busy client is listed");
        let old = client.totals;
        let output = update(client);
        let new = client.totals;
        for totals in [&mut source.totals, &mut self.totals] {
            totals.open = totals.open + new.open - old.open;
            totals.queued = totals.queued + new.queued - old.queued;
            totals.held = totals.held + new.held - old.held;
        }
        if new.open == 0 && new.queued == 0 {
            source.clients.remove(&link_id);
        }
        if source.clients.is_empty() {
            self.sources.remove(&source_id);
        }
        output
    }
}

fn count_small_cells(expected_cells: usize) -> usize {
    if expected_cells <= MAX_SMALL_CIRCUIT_CELLS { expected_cells } else { 0 }
}
