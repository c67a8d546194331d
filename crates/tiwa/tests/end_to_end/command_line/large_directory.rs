//! A 500 MB directory on a 50 Mbit/s link.

use std::{fs, time::Instant};

use nix::sys::resource::{UsageWho, getrusage};

use super::{
    socks_proxy::SocksProxy,
    support::{CommandAssertions, TestNetwork, generate_content},
};

const LINK_BYTES_PER_SECOND: u32 = 50_000_000 / 8;

#[test]
#[ignore = "takes 6 minutes; with --nocapture it prints the use of the link"]
fn directory_of_500_mb_round_trips_in_under_200_mib() {
    let (network, proxy) = (TestNetwork::start(), SocksProxy::start());
    proxy.lock_state().bytes_per_second = Some(LINK_BYTES_PER_SECOND);
    let (laptop, _) = network.create_owner();
    // Each of the 1,000 notes and 125 photos is named after its length.
    let byte_counts = (1000..2000).chain(4_000_000..4_000_125);
    fs::create_dir(laptop.get_path("story")).unwrap();
    for byte_count in byte_counts.clone() {
        let path = laptop.get_path(&format!("story/{byte_count}"));
        fs::write(path, generate_content(byte_count)).unwrap();
    }
    for (direction_index, arguments) in ["put story", "get story -o copy"].into_iter().enumerate() {
        proxy.lock_state().byte_counts = [0; 2];
        let (mut command, started_at) = (laptop.build_command(arguments), Instant::now());
        let output = command.env("TIWA_PROXY", proxy.address.to_string()).expect_exit(0);
        let elapsed_s = started_at.elapsed().as_secs_f64();
        let link_bytes = proxy.lock_state().byte_counts[direction_index] as f64;
        let link_percent = 100.0 * link_bytes / elapsed_s / f64::from(LINK_BYTES_PER_SECOND);
        // This is the maximum over the children that have ended, which excludes the peers.
        let peak_mib = getrusage(UsageWho::RUSAGE_CHILDREN).unwrap().max_rss() >> 10;
        println!("{arguments}: {elapsed_s:.0} s, {link_percent:.0}% of the link, {peak_mib} MiB");
        assert!(peak_mib < 200);
        assert!(String::from_utf8(output.stderr).unwrap().matches("loading: ").count() >= 100);
    }
    for byte_count in byte_counts {
        let content = fs::read(laptop.get_path(&format!("copy/{byte_count}"))).unwrap();
        assert!(content == generate_content(byte_count), "file {byte_count} differs");
    }
}
