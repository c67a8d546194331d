//! Measures a check-in of one release among 1 and 5,000 names, for `docs/performance.md`.

use std::time::Instant;

use futures_util::{StreamExt, stream};
use tiwa_client::{
    Vault,
    vault::{
        PutMode,
        index::{CachedValue, Index, derive_record_index},
        state::StateDirectory,
    },
};

use super::{
    releases::{get_address, list_states},
    socks_proxy::SocksProxy,
    support::{CommandAssertions, Device, TestNetwork},
};

const NAME_COUNT: u64 = 5000;
/// One device appends to its catalog serially, so more would only wait for that.
const MAX_CONCURRENT_PUTS: usize = 4;
const RUN_COUNT: usize = 3;
const MAX_COST_RATIO: f64 = 1.5;

/// Seconds, sent bytes and received bytes.
type Cost = [f64; 3];

#[tokio::main]
async fn save_names(device: &Device, name_count: u64) {
    let vault = &Vault::open(&device.get_path("home"), "test passphrase").unwrap();
    let save_name = async |number: u64| {
        while let Err(error) = vault.put(&number.to_string(), vec![0], PutMode::Create).await {
            assert!(error.is_retryable(), "{error}");
            println!("retrying name {number}: {error}");
        }
    };
    let started_at = Instant::now();
    stream::iter(1..name_count).for_each_concurrent(MAX_CONCURRENT_PUTS, save_name).await;
    println!("saved {name_count} names in {:.0?}", started_at.elapsed());
    vault.close().await.unwrap();
}

/// Adds the names from `saved_count` to the device's cache only, as copies of the record `will` and
/// of its catalog entry, with their receipts.
fn fill_cache(device: &Device, saved_count: u64) {
    let (state, identity) =
        StateDirectory::open(&device.get_path("home"), "test passphrase").unwrap();
    let derive_index = |name: &str| derive_record_index(&identity.seed, name);
    let add_copies = |index: &mut Index| {
        for number in saved_count..NAME_COUNT {
            let new_name = number.to_string();
            for (source, target) in [(0, number), (derive_index("will"), derive_index(&new_name))] {
                let mut record = index.records[&source].clone();
                match &mut record.value {
                    CachedValue::CatalogEntry { name, .. } => name.clone_from(&new_name),
                    CachedValue::Content(summary) => summary.name.clone_from(&new_name),
                    _ => panic!("record {source} is neither a catalog entry nor plain content"),
                }
                index.records.insert(target, record);
            }
        }
    };
    assert_eq!(state.update_index(add_copies).unwrap().list_names().len() as u64, NAME_COUNT);
    println!("the cache has {} bytes", device.get_path("home/index").metadata().unwrap().len());
}

fn measure_check_in(device: &Device, arguments: &str, phrase: &str) -> Cost {
    let (proxy, mut command) = (SocksProxy::start(), device.build_command(arguments));
    command.env("TIWA_PROXY", proxy.address.to_string()).set_input(phrase);
    let started_at = Instant::now();
    let result = command.expect_json(0);
    let duration = started_at.elapsed();
    assert_eq!(list_states(&result), [("will", "saved")]);
    let [sent_bytes, received_bytes] = proxy.lock_state().byte_counts;
    [duration.as_secs_f64(), sent_bytes as f64, received_bytes as f64]
}

fn compute_medians(costs: [Cost; RUN_COUNT]) -> Cost {
    std::array::from_fn(|column| {
        let mut values = costs.map(|cost| cost[column]);
        values.sort_by(f64::total_cmp);
        values[RUN_COUNT / 2]
    })
}

#[test]
#[ignore = "a measurement; TIWA_SAVED_NAME_COUNT saves fewer names, and only caches the others"]
fn check_in_among_5000_names_costs_at_most_half_more() {
    let saved_count =
        std::env::var("TIWA_SAVED_NAME_COUNT").map_or(NAME_COUNT, |text| text.parse().unwrap());
    let network = TestNetwork::start();
    let owners = [1, NAME_COUNT].map(|name_count| {
        let (device, phrase) = network.create_owner();
        device.build_put("will", "text").expect_exit(0);
        // The first release completes the release index, which reads every record once.
        let set = format!("release set will --yes --after 30d --to {}", get_address(&device));
        device.build_command(&set).expect_exit(0);
        if name_count > 1 {
            device.build_command("release cancel will").expect_exit(0);
            save_names(&device, saved_count);
            fill_cache(&device, saved_count);
            device.build_command(&set).expect_exit(0);
        }
        (device, phrase)
    });
    let blank_device = network.create_blank_device();
    let cases = [(None, "check-in"), (Some(&blank_device), "check-in --ephemeral")];
    let ratios = cases.map(|(other_device, arguments)| {
        let measure_owner = |(device, phrase): &(Device, String)| {
            measure_check_in(other_device.unwrap_or(device), arguments, phrase)
        };
        let runs = [(); RUN_COUNT].map(|()| owners.each_ref().map(measure_owner));
        for [one, many] in runs {
            println!("{arguments} [s, sent, received]: 1 name {one:.2?}, {NAME_COUNT} {many:.2?}");
        }
        let [one, many] = [0, 1].map(|index| compute_medians(runs.map(|run| run[index])));
        [0, 1, 2].map(|column| many[column] / one[column])
    });
    println!("ratios of the medians: {ratios:.2?}");
    assert!(ratios.as_flattened().iter().all(|&ratio| ratio <= MAX_COST_RATIO));
}
