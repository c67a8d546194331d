//! Measures a check-in of one release among 1 and 5,000 names, for `docs/performance.md`.

use std::time::Instant;

use futures_util::{StreamExt, stream};
use tiwa_client::{
    Client, Plaintext, Precondition, RecordKeys, Vault,
    vault::{
        StoredProof,
        catalog::encode_catalog_entry,
        index::{CachedRecord, CachedValue, ContentSummary, derive_record_index, hash_content},
        state::StateDirectory,
    },
};

use super::{
    releases::{get_address, list_states},
    socks_proxy::SocksProxy,
    support::{CommandAssertions, Device, TestNetwork},
};

const NAME_COUNT: u64 = 5000;
const MAX_CONCURRENT_WRITES: usize = 32;
const RUN_COUNT: usize = 3;
const MAX_COST_RATIO: f64 = 1.5;

/// Seconds, sent bytes and received bytes.
type Cost = [f64; 3];

/// Adds names after `will`, to the network and to the device's cache. A vault would append their
/// catalog entries serially, which takes hours.
#[tokio::main]
async fn save_names(device: &Device) {
    let home = device.get_path("home");
    let network = Vault::open(&home, "test passphrase").unwrap().network();
    let (state, identity) = StateDirectory::open(&home, "test passphrase").unwrap();
    let (seed, network_id) = (&identity.seed, network.directory().network_id());
    let client = Client::new(network, seed);
    let records = (1..NAME_COUNT).flat_map(|number| {
        let (name, digest) = (number.to_string(), hash_content(&[0]));
        let entry = CachedValue::CatalogEntry { name: name.clone(), base_version: None };
        let summary = ContentSummary { name: name.clone(), size_bytes: 1, digest, is_seen: true };
        let record_index = derive_record_index(seed, &name);
        [
            (number, encode_catalog_entry(&entry), entry),
            (
                record_index,
                Some(Plaintext { name, content: vec![0] }),
                CachedValue::Content(summary),
            ),
        ]
    });
    let writes = stream::iter(records).map(async |(record_index, plaintext, value)| {
        let keys = RecordKeys::derive(seed, &network_id, record_index);
        let saved = client.write(&keys, plaintext, Precondition::NotNewerThan(None)).await.unwrap();
        let version = saved.version();
        let proof = Some(
            StoredProof { save_proof: saved.proof, configuration: saved.configuration }.into(),
        );
        (record_index, CachedRecord { version, value, proof })
    });
    let records: Vec<_> = writes.buffer_unordered(MAX_CONCURRENT_WRITES).collect().await;
    let index = state.update_index(|index| index.records.extend(records.clone())).unwrap();
    assert_eq!(index.list_names().len() as u64, NAME_COUNT);
    println!("the cache has {} bytes", home.join("index").metadata().unwrap().len());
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
#[ignore = "a measurement of several minutes"]
fn check_in_among_5000_names_costs_at_most_half_more() {
    let network = TestNetwork::start();
    let owners = [1, NAME_COUNT].map(|name_count| {
        let (device, phrase) = network.create_owner();
        device.build_put("will", "text").expect_exit(0);
        // The first release completes the release index, which reads every record once.
        let set = format!("release set will --yes --after 30d --to {}", get_address(&device));
        device.build_command(&set).expect_exit(0);
        if name_count > 1 {
            device.build_command("release cancel will").expect_exit(0);
            save_names(&device);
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
