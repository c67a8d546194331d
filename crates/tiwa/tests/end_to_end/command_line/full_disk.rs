//! A cluster whose peers' file system has no free block.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::symlink,
    time::{Duration, Instant},
};

use super::{
    releases::{get_address, list_states},
    support::{CommandAssertions, TestNetwork, wait_until_settled},
};

/// `scripts/test` mounts such a file system and runs this test.
#[test]
#[ignore = "fills the file system of TIWA_SMALL_FILE_SYSTEM, which must have 1 GiB"]
fn full_disk_refuses_new_records_but_takes_check_ins_votes_and_seals() {
    let mount_point = std::env::var_os("TIWA_SMALL_FILE_SYSTEM").unwrap();
    let statistics = nix::sys::statvfs::statvfs(mount_point.as_os_str()).unwrap();
    assert!(u128::from(statistics.blocks()) * u128::from(statistics.fragment_size()) <= 1 << 30);
    let disk = tempfile::tempdir_in(mount_point).unwrap();
    let mut network = TestNetwork::create();
    for peer in network.cluster.list_peers().unwrap() {
        let path = disk.path().join(peer.index.to_string());
        fs::create_dir(&path).and(fs::remove_dir(&peer.data_dir)).unwrap();
        symlink(path, peer.data_dir).unwrap();
    }
    network.cluster.start().unwrap();
    let [owner, absent_owner] = [(); 2].map(|()| network.create_owner().0);
    let address = get_address(&owner);
    for (device, name, interval) in
        [(&owner, "postponed", "1h"), (&absent_owner, "released", "15s")]
    {
        device.build_put(name, name).expect_exit(0);
        let arguments = format!("release set {name} --yes --after {interval} --to {address}");
        device.build_command(&arguments).expect_exit(0);
    }

    // Like a runaway log, the file also takes every block that a peer frees later.
    let mut filler = File::create(disk.path().join("filler")).unwrap();
    let mut fill_disk = || {
        let error = io::copy(&mut io::repeat(1), &mut filler).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
    };
    fill_disk();
    owner.build_put("new", "new").expect_error(4, "are full");
    fill_disk();
    let result = owner.build_command("check-in").expect_json(0);
    assert_eq!(list_states(&result), [("postponed", "saved")]);

    fill_disk();
    network.cluster.kill_peer(5).and_then(|()| network.cluster.start()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(wait_until_settled(&network.cluster));
    let deadline = Instant::now() + Duration::from_secs(240);
    let mut inbox = owner.build_command("inbox");
    while !String::from_utf8_lossy(&inbox.output().unwrap().stdout).contains("released") {
        assert!(Instant::now() < deadline, "the release did not fire");
        fill_disk();
    }
    assert_eq!(owner.get_content("postponed"), b"postponed");
    assert!(network.cluster.list_peers().unwrap().iter().all(|peer| peer.pid.is_some()));
}
