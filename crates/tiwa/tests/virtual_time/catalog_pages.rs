//! A catalog of several pages stays complete, and its calls cost no more than with one name.

use std::{future::ready, sync::Arc, time::Duration};

use futures_util::{
    FutureExt, StreamExt,
    future::{join, join_all},
    stream,
};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tiwa_client::{
    Client, NetworkView, Plaintext, Precondition, ReadHint, ReadValue, RecordKeys, Secret, Vault,
    Version,
    vault::{
        PutMode, VaultError,
        catalog::encode_catalog_entry,
        catalog_page::{CatalogEntry, CatalogPage},
        index::{CachedValue, Index, derive_record_index},
        state::StateDirectory,
    },
};
use tokio::time::{Instant, timeout};

use crate::{
    cluster::{Cluster, run_scenario},
    command_costs::MeteredDevice,
    interruption::{PASSPHRASE, StoredDevice, poll_until},
    owner::{read_text, save_text},
    removed_names::create_devices,
};

/// Reads and writes an owner's records by record index.
struct RecordAccess {
    client: Client,
    seed: Secret,
}

impl RecordAccess {
    fn new(cluster: &Cluster, seed: &Secret) -> Self {
        let network = NetworkView::from_genesis(&cluster.genesis).unwrap();
        let network = network.with_dialer(Arc::new(cluster.create_user_dialer()));
        Self { client: Client::new(network.into(), seed), seed: seed.clone() }
    }

    fn derive_keys(&self, record_index: u64) -> RecordKeys {
        let network_id = self.client.network().directory().network_id();
        RecordKeys::derive(&self.seed, &network_id, record_index)
    }

    async fn write_record(&self, record_index: u64, plaintext: Option<Plaintext>) -> Version {
        let keys = self.derive_keys(record_index);
        let write = self.client.write(&keys, plaintext, Precondition::Overwrite(None));
        write.await.unwrap().version()
    }

    /// Saves `name` as the released builds do, with a catalog record of its own.
    async fn save_single_entry(&self, record_index: u64, name: &str) {
        let entry = CachedValue::CatalogEntry { name: name.to_owned(), base_version: None };
        self.write_record(record_index, encode_catalog_entry(&entry)).await;
        let plaintext = Plaintext { name: name.to_owned(), content: Vec::new() };
        self.write_record(derive_record_index(&self.seed, name), Some(plaintext)).await;
    }

    /// Whether any catalog record has the bytes of `name`.
    async fn is_name_stored(&self, name: &str) -> bool {
        for keys in (0..).map(|record_index| self.derive_keys(record_index)) {
            let read = self.client.read(&keys, ReadHint::None).await.unwrap();
            if let ReadValue::Found(page) = read.value
                && (page.name == name
                    || page.content.windows(name.len()).any(|it| it == name.as_bytes()))
            {
                return true;
            } else if read.version.is_none() {
                break;
            }
        }
        false
    }
}

/// 14 of these names fill a page.
pub fn build_long_name(number: usize) -> String {
    format!("{number:03}{}", "x".repeat(252))
}

fn open_index(device: &StoredDevice) -> impl Fn() -> Index + use<> {
    let (state, _) = StateDirectory::open(&device.state_path, PASSPHRASE).unwrap();
    move || state.load_index().unwrap()
}

async fn save_names(vault: &Vault, names: impl IntoIterator<Item = &String>) {
    for name in names {
        save_text(vault, name, "").await;
    }
}

#[test]
fn concurrent_devices_fill_pages_and_see_removals_from_closed_ones() {
    run_scenario(12, 2, async |cluster| {
        let seed = Secret::generate(&mut rand::rng());
        let [laptop, desktop, phone] = [(); 3].map(|()| StoredDevice::create(cluster, &seed));
        let mut names = Vec::from_iter((0..32).map(build_long_name));
        save_names(&laptop.vault, &names[..2]).await;
        assert_eq!(phone.vault.list_names().await.unwrap(), names[..2]);
        let (first, second) = names[2..].split_at(15);
        join(
            Box::pin(save_names(&laptop.vault, first)),
            Box::pin(save_names(&desktop.vault, second)),
        )
        .await;
        for device in [&laptop, &desktop, &phone] {
            assert_eq!(device.vault.list_names().await.unwrap(), names);
        }
        let index = open_index(&phone)();
        assert!(index.find_catalog_end() == 3 && index.list_announced_versions().contains_key(&0));

        let (removed, access) = (names.remove(0), RecordAccess::new(cluster, &seed));
        assert!(access.is_name_stored(&removed).await);
        laptop.vault.remove(&removed).await.unwrap();
        assert!(!access.is_name_stored(&removed).await);
        for vault in [desktop.vault, phone.vault, cluster.create_blank_device(&seed)] {
            assert_eq!(vault.list_names().await.unwrap(), names);
        }
    });
}

#[test]
fn removal_that_ends_before_it_announces_a_closed_page_leaves_no_listed_name() {
    run_scenario(12, 1, async |cluster| {
        let [laptop, desktop, phone] = create_devices(cluster);
        let mut names = Vec::from_iter((0..17).map(build_long_name));
        save_names(&laptop.vault, &names).await;
        for device in [&desktop, &phone] {
            assert_eq!(device.vault.list_names().await.unwrap(), names);
        }
        let (removed, load_index) = (names.remove(0), open_index(&laptop));
        assert_eq!(load_index().list_open_pages(0), [1]);
        let is_erased = || load_index().records[&0].list_entry_names().all(|name| name != removed);
        drop(poll_until(laptop.vault.remove(&removed), is_erased).await);
        assert_eq!(desktop.vault.list_names().await.unwrap(), names);

        // This device did not save the closed page, and erases the removal's entry.
        save_text(&desktop.vault, &removed, "").await;
        desktop.vault.remove(&removed).await.unwrap();
        assert_eq!(phone.vault.list_names().await.unwrap(), names);
    });
}

#[test]
fn single_entries_of_released_builds_stay_listed_and_become_pages() {
    run_scenario(12, 1, async |cluster| {
        let seed = Secret::generate(&mut rand::rng());
        let [laptop, desktop] = [(); 2].map(|()| StoredDevice::create(cluster, &seed));
        let access = RecordAccess::new(cluster, &seed);
        access.write_record(1, None).await;
        for (record_index, name) in [(0, "first"), (2, "second"), (3, "third")] {
            access.save_single_entry(record_index, name).await;
        }
        // This caches the entries as an earlier build would, and another one then reuses an entry.
        assert_eq!(desktop.vault.list().await.unwrap().len(), 3);
        access.save_single_entry(1, "reused").await;
        assert_eq!(
            desktop.vault.list_names().await.unwrap(),
            ["first", "reused", "second", "third"]
        );

        save_text(&laptop.vault, "new", "").await;
        read_text(&laptop.vault, "first").await;
        laptop.vault.remove("first").await.unwrap();
        assert!(!access.is_name_stored("first").await);
        assert_eq!(open_index(&laptop)().find_catalog_end(), 4);
        for vault in [laptop.vault, desktop.vault, cluster.create_blank_device(&seed)] {
            assert_eq!(vault.list_names().await.unwrap(), ["new", "reused", "second", "third"]);
        }
    });
}

/// Returns the full pages that the creations of `names` leave, and the last one.
fn build_pages(names: &[String]) -> Vec<CatalogPage> {
    let mut pages = vec![CatalogPage::default()];
    for name in names {
        if pages.last().unwrap().is_full() {
            pages.last_mut().unwrap().is_sealed = true;
            pages.push(CatalogPage::default());
        }
        let entry = CatalogEntry::new(name, Some(Version::start_generation(0)));
        pages.last_mut().unwrap().entries.push(CatalogEntry { has_content: true, ..entry });
    }
    pages
}

/// Saves the pages of `name_count` names, and the records of only the first two, so that a call
/// which reads another record loses its name. Returns the costs of a listing and a removal.
async fn measure_calls(cluster: &Cluster, name_count: usize) -> [(u32, usize); 2] {
    let seed = Secret::generate(&mut rand::rng());
    let access = &RecordAccess::new(cluster, &seed);
    let names = Vec::from_iter((0..name_count).map(|number| format!("interview-{number:05}.txt")));
    let (mut pages, write_page) = (build_pages(&names), async |record_index, page| {
        access
            .write_record(record_index, encode_catalog_entry(&CachedValue::CatalogPage(page)))
            .await
    });
    let mut last_page = pages.pop().unwrap();
    let writes =
        stream::iter((0..).zip(pages)).map(async |(key, page)| (key, write_page(key, page).await));
    last_page.announced_versions = writes.buffered(4).collect().await;
    println!("{name_count} names in {} pages", last_page.announced_versions.len() + 1);
    write_page(last_page.announced_versions.len() as u64, last_page).await;
    for name in names.iter().take(2) {
        let plaintext = Plaintext { name: name.clone(), content: Vec::new() };
        access.write_record(derive_record_index(&seed, name), Some(plaintext)).await;
    }

    let (owner, vault) = cluster.create_stored_device(seed.clone());
    let started_at = Instant::now();
    assert_eq!(vault.recover_names().await.unwrap(), names);
    println!("recovery: {:.1?}", started_at.elapsed());
    assert!(started_at.elapsed() < Duration::from_secs(60));
    if let Some(name) = names.get(1) {
        let other_device = cluster.add_device(&owner);
        read_text(&other_device, name).await;
        save_text(&other_device, name, "a change after the recovery").await;
        assert!(matches!(vault.remove(name).await, Err(VaultError::UnseenVersion)));
    }
    let device = MeteredDevice::new(cluster, vault);
    let listing = device.vault.list_names().map(|listed| assert_eq!(listed.unwrap(), names));
    let costs = [
        device.measure_cost("ls", listing).await,
        device.measure_cost("rm", device.vault.remove(&names[0]).map(Result::unwrap)).await,
    ];
    let blank = MeteredDevice::new(cluster, cluster.add_device(&owner));
    let recovery =
        blank.vault.recover_names().map(|listed| assert_eq!(listed.unwrap(), names[1..]));
    blank.measure_cost("recovery", recovery).await;
    costs.map(|cost| (cost.round_trip_count, cost.byte_count))
}

#[test]
fn listing_and_removal_among_5000_names_cost_at_most_twice_those_of_one_name() {
    run_scenario(12, 1, async |cluster| {
        let (small, large) = (measure_calls(cluster, 1).await, measure_calls(cluster, 5000).await);
        for (small, large) in small.into_iter().zip(large) {
            assert!(
                large.0 <= 2 * small.0 && large.1 <= 2 * small.1,
                "{large:?} against {small:?}"
            );
        }
    });
}

/// Saves and removes random ones of `names`, and ends a third of the calls at a random time.
async fn run_random_calls(vault: &Vault, names: &[String], rng_seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(rng_seed);
    for _ in 0..5 {
        let (name, is_removal) = (names.choose(&mut rng).unwrap(), rng.random_bool(0.4));
        let timeout_ms = if rng.random_ratio(1, 3) { rng.random_range(0..9000) } else { 600_000 };
        // Concurrent calls may refuse each other.
        let call = async {
            match vault.get(name).await {
                Ok(_) if is_removal => drop(vault.remove(name).await),
                _ => drop(vault.put(name, Vec::new(), PutMode::Create).await),
            }
        };
        let _ = timeout(Duration::from_millis(timeout_ms), Box::pin(call)).await;
    }
}

#[test]
fn listings_match_the_records_after_concurrent_and_interrupted_calls() {
    run_scenario(12, 1, async |cluster| {
        let devices: [_; 3] = create_devices(cluster);
        let (names, rng_seed) =
            (Vec::from_iter((0..24).map(build_long_name)), rand::random::<u32>());
        save_names(&devices[0].vault, &names[..11]).await;
        for round in 0..3 {
            let rng_seeds = u64::from(rng_seed) + 3 * round..;
            let calls = devices
                .iter()
                .zip(rng_seeds)
                .map(|(it, seed)| run_random_calls(&it.vault, &names, seed));
            join_all(calls).await;
            let (_, identity) = StateDirectory::open(&devices[0].state_path, PASSPHRASE).unwrap();
            let reader = &cluster.create_blank_device(&identity.seed);
            let reads = stream::iter(&names).map(async |name| match reader.get(name).await {
                Err(VaultError::NotFound) => None,
                result => Some(result.unwrap().0.name),
            });
            let expected: Vec<_> = reads.buffered(8).filter_map(ready).collect().await;
            let blank = cluster.create_blank_device(&identity.seed);
            for vault in devices.iter().map(|device| &device.vault).chain([&blank]) {
                assert_eq!(vault.list_names().await.unwrap(), expected, "round {round}");
            }
        }
        assert!(open_index(&devices[0])().list_announced_versions().contains_key(&0));
    });
}
