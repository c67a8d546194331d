//! Every command works while any 2 peers are down.

use std::time::Duration;

use tiwa_protocol::directory::Role;

use crate::{
    cluster::{run_scenario, sleep_s},
    owner::{check_in, count_received_releases, read_text, save_text, set_release},
};

#[test]
fn commands_and_the_inbox_work_from_the_moment_that_2_peers_fail() {
    run_scenario(16, 4, async |cluster| {
        let (recipient, vault) = cluster.create_owner();
        save_text(&vault, "released", "content").await;
        set_release(&vault, "released", Duration::from_secs(15)).await;
        while count_received_releases(&vault).await == 0 {
            sleep_s(10).await;
        }
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "pending", "content").await;
        set_release(&vault, "pending", Duration::from_secs(3600)).await;

        for guard_count in 0..=2 {
            let [guards, members] =
                [Role::Guard, Role::Storage].map(|it| cluster.list_peers_with_role(it));
            let faulty = [&guards[..guard_count], &members[guard_count..2]].concat();
            cluster.kill_peers(&faulty).await;
            // Covers the detection, the removal and the handoffs.
            let cluster_view = &*cluster;
            let (recipient, owner) = (&recipient, &owner);
            let rounds = (0..10).map(|index| async move {
                sleep_s(2 * index).await;
                let inbox_device = cluster_view.create_blank_device(&recipient.seed);
                let device = cluster_view.create_blank_device(&owner.seed);
                let (_, new_user) = cluster_view.create_owner();
                let (release_count, text, names, ()) = tokio::join!(
                    count_received_releases(&inbox_device),
                    read_text(&device, "pending"),
                    check_in(&device),
                    save_text(&new_user, "first", "content")
                );
                assert_eq!((release_count, &*text, &*names[0]), (1, "content", "pending"));
            });
            futures_util::future::join_all(rounds).await;
            cluster.start_peers(&faulty);
            cluster.wait_until_settled().await;
        }
    });
}
