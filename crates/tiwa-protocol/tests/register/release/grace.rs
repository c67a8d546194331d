//! The grace period after outages.

use tiwa_protocol::release::ReleaseDraft;

use super::network::Network;

fn set_release(network: &mut Network, first_interval_s: u64) -> ReleaseDraft {
    let mut draft = network.draft_release(first_interval_s);
    draft.policy.interval_ms = 3_600_000;
    network.write_version(Some("notes"), Some(&draft)).unwrap();
    draft
}

/// Asserts that a release that became due during `run_outage` fires 2 minutes after it.
fn assert_grace_period(run_outage: impl Fn(&mut Network)) {
    for is_checking_in in [false, true] {
        let mut network = Network::start(1);
        let draft = set_release(&mut network, 25);
        run_outage(&mut network);
        network.run_seconds(115);
        assert!(network.collect(&draft).is_err(), "the release fired within the grace period");
        assert!(!is_checking_in || network.check_in(0).is_ok());
        network.run_seconds(30);
        assert_eq!(network.collect(&draft).is_ok(), !is_checking_in);
    }
}

#[test]
#[should_panic(expected = "the release fired within the grace period")]
fn reachable_committee_gives_no_grace_period() {
    assert_grace_period(|network| network.run_seconds(55));
}

#[test]
fn pause_of_all_members_gives_a_grace_period() {
    for is_directory_resumed in [false, true] {
        assert_grace_period(|network| {
            network.is_directory_stalled = true;
            network.paused_peers.extend(network.list_members());
            network.run_seconds(300);
            network.paused_peers.clear();
            network.run_seconds(2);
            network.is_directory_stalled = !is_directory_resumed;
        });
    }
}

#[test]
fn partition_gives_a_grace_period() {
    for (duration_s, is_directory_resumed) in [(35, true), (160, true), (160, false)] {
        assert_grace_period(|network| {
            network.is_directory_stalled = true;
            network.message_filter = Box::new(|_, _| false);
            network.run_seconds(duration_s);
            network.message_filter = Box::new(|_, _| true);
            network.run_seconds(2);
            network.is_directory_stalled = !is_directory_resumed;
        });
    }
}

#[test]
fn time_that_is_corrected_within_the_grace_period_keeps_the_deadline() {
    let mut network = Network::start(2);
    let draft = set_release(&mut network, 300);
    let mut corrected = network.directory.clone();
    network.epoch_lead_ms = 2 * 86_400_000;
    network.run_seconds(40);
    network.epoch_lead_ms = 0;
    // `apply_entries` cannot set the time back, so the corrected epochs extend an earlier one.
    while corrected.epoch() < network.directory.epoch() {
        corrected = corrected.apply_entries(&[], network.get_time_ms()).unwrap().into();
    }
    network.directory = corrected;
    network.run_until(draft.policy.first_deadline_ms - 1000);
    network.assert_released(&draft, None);
    network.run_seconds(7);
    network.assert_released(&draft, Some("notes"));
}

#[test]
fn joint_restart_with_separate_announcements_gives_a_grace_period() {
    for delay_s in [0, 4] {
        assert_grace_period(|network| {
            let members = network.list_members();
            network.run_seconds(18);
            network.restart_peers(&members[..2]);
            network.run_seconds(1 + delay_s);
            network.restart_peers(&members[2..3]);
        });
    }
}

#[test]
fn repeated_joint_restarts_delay_a_release_by_under_ten_minutes() {
    for (member_count, interval_s) in [(9, 45), (5, 100)] {
        let mut network = Network::start(3);
        let draft = set_release(&mut network, 25);
        let deadline_ms = draft.policy.first_deadline_ms;
        while network.collect(&draft).is_err() {
            assert!(network.get_time_ms() < deadline_ms + 500_000, "member_count {member_count}");
            network.restart_peers(&network.list_members()[..member_count]);
            network.run_seconds(interval_s);
        }
        assert!(network.get_time_ms() > deadline_ms + 360_000, "member_count {member_count}");
    }
}

#[test]
fn rolling_restart_keeps_the_grace_period() {
    let mut network = Network::start(4);
    let draft = set_release(&mut network, 25);
    network.paused_peers.extend(network.list_members());
    network.run_seconds(60);
    network.paused_peers.clear();
    let grace_end_ms = network.get_time_ms() + 120_000;
    for member in network.list_members() {
        network.run_seconds(7);
        network.restart_peers(&[member]);
    }
    network.run_until(grace_end_ms - 2000);
    assert!(network.collect(&draft).is_err(), "the release fired within the grace period");
    network.run_seconds(10);
    network.assert_released(&draft, Some("notes"));
}

#[test]
fn heartbeat_that_left_its_guard_before_the_deadline_does_not_end_the_wait() {
    let mut network = Network::start(5);
    let draft = set_release(&mut network, 25);
    // The last heartbeat arrives 100 ms after the deadline.
    while network.get_time_ms() <= draft.policy.first_deadline_ms {
        network.run_until(network.get_time_ms() + 100);
        network.deliver_cover_circuits(&network.list_members());
    }
    network.run_seconds(15);
    run_with_heartbeats(&mut network, 110);
    assert!(network.collect(&draft).is_err(), "the release fired within the grace period");
    run_with_heartbeats(&mut network, 30);
    network.assert_released(&draft, Some("notes"));
}

fn run_with_heartbeats(network: &mut Network, duration_s: u64) {
    for _ in 0..duration_s {
        network.deliver_cover_circuits(&network.list_members());
        network.run_seconds(1);
    }
}

#[test]
fn long_silence_of_all_guards_ends_with_a_grace_period() {
    let mut network = Network::start(6);
    let draft = set_release(&mut network, 205);
    run_with_heartbeats(&mut network, 5);
    network.run_seconds(700);
    run_with_heartbeats(&mut network, 115);
    assert!(network.collect(&draft).is_err(), "the release fired within the grace period");
    run_with_heartbeats(&mut network, 15);
    network.assert_released(&draft, Some("notes"));
}

#[test]
fn members_that_hear_no_guard_vote_if_another_member_hears_one() {
    let mut network = Network::start(7);
    let draft = set_release(&mut network, 200);
    for second in 0..205 {
        network.deliver_cover_circuits(&network.list_members()[..if second == 0 { 9 } else { 1 }]);
        network.run_seconds(1);
    }
    network.assert_released(&draft, Some("notes"));
}

/// One member states a link outage 3 s before a deadline, and `other_count` more do so `interval_s`
/// later. Returns the seconds from the deadline until the release fires.
fn measure_delay_after_link_outages(other_count: usize, interval_s: u64) -> u64 {
    let mut network = Network::start_with_size(8, 20, 1);
    let draft = set_release(&mut network, 25);
    let (members, deadline_ms) = (network.list_members(), draft.policy.first_deadline_ms);
    network.run_until(deadline_ms - 3000);
    network.state_link_outages(&members[..1], true);
    network.run_seconds(interval_s);
    network.state_link_outages(&members[1..1 + other_count], true);
    while network.collect(&draft).is_err() {
        assert!(network.get_time_ms() < deadline_ms + 200_000);
        network.run_seconds(1);
    }
    assert!(members[..1 + other_count].iter().all(|id| !network.list_members().contains(id)));
    (network.get_time_ms() - deadline_ms) / 1000
}

#[test]
fn replacement_of_3_members_without_links_gives_a_grace_period_and_that_of_2_gives_none() {
    for interval_s in [0, 6] {
        let delay_s = measure_delay_after_link_outages(2, interval_s);
        assert!((117..140).contains(&delay_s), "interval_s {interval_s}, delay_s {delay_s}");
    }
    assert!(measure_delay_after_link_outages(1, 0) < 15);
}

#[test]
fn long_link_outage_of_3_members_without_replacements_ends_with_a_grace_period() {
    assert_grace_period(|network| {
        let members = network.list_members();
        network.state_link_outages(&members[..3], true);
        network.run_seconds(520);
        network.state_link_outages(&members[..3], false);
    });
}

#[test]
fn stated_link_outages_of_members_that_hear_a_guard_delay_a_release_by_under_ten_minutes() {
    let mut network = Network::start(9);
    let draft = set_release(&mut network, 25);
    let members = network.list_members();
    network.state_link_outages(&members[..3], true);
    while network.collect(&draft).is_err() {
        assert!(network.get_time_ms() < draft.policy.first_deadline_ms + 500_000);
        network.deliver_cover_circuits(&members);
        network.run_seconds(1);
    }
}

#[test]
fn replacement_of_a_silent_member_beside_2_link_outages_gives_a_grace_period() {
    let mut network = Network::start_with_size(8, 20, 1);
    let (draft, members) = (network.set_release("notes", 25), network.list_members());
    let deadline_ms = draft.policy.first_deadline_ms;
    network.run_until(deadline_ms - 12_000);
    network.silence_peer(members[0]);
    while network.list_members().contains(&members[0]) {
        assert!(network.get_time_ms() < deadline_ms + 30_000);
        network.run_seconds(1);
    }
    // Each statement comes 12 s after its outage began.
    assert_eq!(network.get_time_ms(), deadline_ms - 2000);
    network.run_seconds(3);
    network.state_link_outages(&members[1..3], true);
    network.run_seconds(60);
    assert!(network.collect(&draft).is_err(), "the release fired within the grace period");
    network.run_seconds(80);
    network.assert_released(&draft, Some("notes"));
}

#[test]
fn release_fires_within_10_minutes_although_3_members_lose_their_links_every_2_minutes() {
    let mut network = Network::start_with_size(8, 20, 1);
    let (draft, members) = (network.set_release("notes", 25), network.list_members());
    network.run_seconds(5);
    while network.get_time_ms() < draft.policy.first_deadline_ms + 600_000 {
        // A stated outage lasts a minute, however short the real one was.
        for has_outage in [true, false] {
            network.state_link_outages(&members[..3], has_outage);
            for _ in 0..55 {
                network.deliver_cover_circuits(&network.list_members());
                network.run_seconds(1);
            }
            network.run_seconds(if has_outage { 6 } else { 0 });
        }
    }
    assert!(network.collect(&draft).is_ok(), "the release is still pending");
}

#[test]
fn handoffs_that_alternate_seats_neither_renew_nor_shorten_the_budget() {
    for cut_count in [3, 6] {
        let mut network = Network::start_with_size(8, 20, 1);
        let (draft, members) = (set_release(&mut network, 25), network.list_members());
        let deadline_ms = draft.policy.first_deadline_ms;
        network.run_seconds(5);
        for has_outage in [true, false].into_iter().cycle() {
            network.state_link_outages(&members[..cut_count], has_outage);
            run_with_heartbeats(&mut network, if has_outage { 61 } else { 55 });
            let delay_s = (network.get_time_ms() - deadline_ms) / 1000;
            assert!(delay_s < 500, "cut_count is {cut_count}");
            if network.collect(&draft).is_ok() {
                assert!(delay_s > 390, "cut_count is {cut_count}, and delay_s is {delay_s}");
                break;
            }
        }
    }
}

#[test]
fn member_that_restarts_in_a_long_link_outage_takes_no_budget_from_the_others() {
    assert_grace_period(|network| {
        let members = network.list_members();
        network.state_link_outages(&members[..3], true);
        network.run_seconds(500);
        network.restart_peers(&members[..1]);
        network.run_seconds(20);
        network.state_link_outages(&members[..3], false);
    });
}

#[test]
fn sparse_heartbeats_cause_no_second_grace_period_while_the_directory_is_stalled() {
    let mut network = Network::start(10);
    let (draft, members) = (set_release(&mut network, 25), network.list_members());
    network.is_directory_stalled = true;
    // Each member gets a circuit every 4.5 s.
    for member in members.into_iter().cycle().take(2 * (25 + 125)) {
        network.deliver_cover_circuits(&[member]);
        network.run_until(network.get_time_ms() + 500);
    }
    assert!(network.collect(&draft).is_ok(), "the release is still pending");
}
