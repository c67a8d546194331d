//! A suspended process that holds a device's index lock blocks no other one.

use std::{fs::File, sync::mpsc, thread, time::Duration};

use tiwa_client::Secret;

use crate::{
    cluster::{run_scenario, sleep_s},
    interruption::StoredDevice,
    owner::{check_in, save_text, set_release},
};

#[test]
fn check_in_ends_while_another_process_holds_the_index_lock() {
    run_scenario(12, 1, async |cluster| {
        let StoredDevice { vault, state_path } =
            StoredDevice::create(cluster, &Secret::from_bytes([1; 32]));
        save_text(&vault, "notes", "content").await;
        set_release(&vault, "notes", Duration::from_secs(300)).await;
        sleep_s(10).await;
        let lock_file = File::open(state_path.join("index.lock")).unwrap();
        lock_file.lock().unwrap();
        let (sender, receiver) = mpsc::channel();
        // The timeout turns a deadlock into a failure.
        let holder = thread::spawn(move || {
            let _lock_file = lock_file;
            receiver.recv_timeout(Duration::from_secs(180))
        });
        assert_eq!(check_in(&vault).await, ["notes"]);
        let _ = vault.close().await;
        let _ = sender.send(());
        assert!(holder.join().unwrap().is_ok(), "the check-in waited until the lock was free");
    });
}
