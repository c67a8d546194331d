//! A SOCKS5 proxy to a test cluster, which counts, throttles, delays and drops connections.

use std::{
    io::{self, Read, Write},
    net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Mutex, MutexGuard, mpsc},
    thread,
    time::{Duration, Instant},
};

/// Compensates for sleeps that end late.
const BURST_DURATION: Duration = Duration::from_millis(10);

pub struct SocksProxy {
    pub address: SocketAddr,
    state: Arc<Mutex<ProxyState>>,
}

#[derive(Default)]
pub struct ProxyState {
    /// Shared by all connections, in each direction.
    pub bytes_per_second: Option<u32>,
    /// In each direction, for new connections.
    pub latency: Duration,
    pub connect_delay: Duration,
    pub is_refusing: bool,
    pub rejects_credentials: bool,
    /// The username and the password of each connection that offered them.
    pub credentials: Vec<[Vec<u8>; 2]>,
    pub connection_count: usize,
    /// From the clients, and to them.
    pub byte_counts: [usize; 2],
    idle_times: [Option<Instant>; 2],
    client_streams: Vec<TcpStream>,
}

impl SocksProxy {
    pub fn start() -> Self {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let proxy = Self { address: listener.local_addr().unwrap(), state: Arc::default() };
        let state = proxy.state.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let state = state.clone();
                thread::spawn(move || serve_client(client, &state));
            }
        });
        proxy
    }

    pub fn lock_state(&self) -> MutexGuard<'_, ProxyState> {
        self.state.lock().unwrap()
    }

    pub fn drop_connections(&self) {
        for stream in self.lock_state().client_streams.drain(..) {
            let _ = stream.shutdown(Shutdown::Both);
        }
    }
}

/// Reads a length byte, and then that many bytes.
fn read_field(client: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut length = [0];
    client.read_exact(&mut length)?;
    let mut field = vec![0; length[0].into()];
    client.read_exact(&mut field).map(|()| field)
}

/// Like Tor, it selects password authentication if that is offered. Returns whether it accepts.
fn authenticate_client(client: &mut TcpStream, state: &Mutex<ProxyState>) -> io::Result<bool> {
    const PASSWORD_METHOD: u8 = 2;
    client.read_exact(&mut [0])?;
    if !read_field(client)?.contains(&PASSWORD_METHOD) {
        return client.write_all(&[5, 0]).map(|()| true);
    }
    client.write_all(&[5, PASSWORD_METHOD])?;
    client.read_exact(&mut [0])?;
    let credentials = [read_field(client)?, read_field(client)?];
    let mut state = state.lock().unwrap();
    state.credentials.push(credentials);
    client.write_all(&[1, state.rejects_credentials.into()]).map(|()| !state.rejects_credentials)
}

fn serve_client(mut client: TcpStream, state: &Mutex<ProxyState>) -> io::Result<()> {
    if !authenticate_client(&mut client, state)? {
        return Ok(());
    }
    let mut request = [0; 10];
    client.read_exact(&mut request)?;
    // Only CONNECT to the literal address 127.0.0.1 is served.
    if request[..8] != [5, 1, 0, 1, 127, 0, 0, 1] || state.lock().unwrap().is_refusing {
        return client.write_all(&[5, 2, 0, 1, 0, 0, 0, 0, 0, 0]);
    }
    let port = u16::from_be_bytes([request[8], request[9]]);
    let connect_delay = state.lock().unwrap().connect_delay;
    thread::sleep(connect_delay);
    let server = TcpStream::connect((Ipv4Addr::LOCALHOST, port))?;
    client.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0])?;
    state.lock().unwrap().connection_count += 1;
    state.lock().unwrap().client_streams.push(client.try_clone()?);
    thread::scope(|scope| {
        for (direction_index, streams) in
            [[&client, &server], [&server, &client]].into_iter().enumerate()
        {
            scope.spawn(move || {
                let _ = forward_with_latency(streams, direction_index, state);
                streams.map(|stream| stream.shutdown(Shutdown::Both))
            });
        }
    });
    Ok(())
}

fn forward_with_latency(
    [source, mut destination]: [&TcpStream; 2],
    direction_index: usize,
    state: &Mutex<ProxyState>,
) -> io::Result<()> {
    destination.set_nodelay(true)?;
    let latency = state.lock().unwrap().latency;
    if latency.is_zero() {
        return forward_bytes(source, |bytes| destination.write_all(bytes), direction_index, state);
    }
    let (sender, in_flight) = mpsc::channel::<(Instant, Vec<u8>)>();
    thread::scope(|scope| {
        scope.spawn(move || {
            in_flight.into_iter().try_for_each(|(arrives_at, bytes)| {
                thread::sleep(arrives_at - Instant::now());
                destination.write_all(&bytes)
            })
        });
        let enqueue = move |bytes: &[u8]| {
            sender.send((Instant::now() + latency, bytes.to_vec())).map_err(io::Error::other)
        };
        forward_bytes(source, enqueue, direction_index, state)
    })
}

fn forward_bytes(
    mut source: &TcpStream,
    mut write_bytes: impl FnMut(&[u8]) -> io::Result<()>,
    direction_index: usize,
    state: &Mutex<ProxyState>,
) -> io::Result<()> {
    let mut buffer = [0; 4096];
    while let byte_count @ 1.. = source.read(&mut buffer)? {
        let (mut state, now) = (state.lock().unwrap(), Instant::now());
        let duration = (state.bytes_per_second)
            .map_or(Duration::ZERO, |rate| Duration::from_secs(byte_count as u64) / rate);
        let idle_at =
            state.idle_times[direction_index].unwrap_or(now).max(now - BURST_DURATION) + duration;
        state.idle_times[direction_index] = Some(idle_at);
        state.byte_counts[direction_index] += byte_count;
        drop(state);
        thread::sleep(idle_at - now);
        write_bytes(&buffer[..byte_count])?;
    }
    Ok(())
}
