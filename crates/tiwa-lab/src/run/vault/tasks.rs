//! A reporter's tasks. Each makes the calls of the `tiwa` command that it is named after.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use rand::Rng;
use tiwa_client::{
    Vault,
    vault::{Deadline, PutMode, UpdateOptions},
};

use super::device::{Bench, Device, Link};

const NOTE_BYTES: usize = 4000;
const BATCH_FILE_COUNT: usize = 200;
const NAME_COUNT: usize = 5000;
/// Names are saved this many at a time, each after a refill of the tokens.
const NAMES_PER_REFILL: usize = 1000;
/// The subdirectory, the number of files, and the least and the largest length of each kind of file.
const DIRECTORY_CONTENT: [(&str, usize, usize, usize); 3] = [
    ("notes", 1500, 500, 18_000),
    ("documents", 400, 50_000, 450_000),
    ("photos", 100, 2_000_000, 5_720_000),
];
const RELEASE_INTERVAL: Duration = Duration::from_secs(30 * 24 * 3600);

fn write_random_file(path: &Path, byte_count: usize) -> Result<Vec<u8>> {
    let mut content = vec![0; byte_count];
    rand::rng().fill_bytes(&mut content);
    path.parent().map(fs::create_dir_all).transpose()?;
    fs::write(path, &content)?;
    Ok(content)
}

/// Returns the new content.
fn insert_line(path: &Path) -> Result<Vec<u8>> {
    let mut content = fs::read(path)?;
    let offset = rand::random_range(0..=content.len());
    content.splice(offset..offset, *b"one more line of the story\n");
    fs::write(path, &content)?;
    Ok(content)
}

impl Device<'_> {
    /// Saves the device's file or directory `name` under that name.
    async fn put_record(&self, task: &str, name: &str) -> Result<()> {
        self.measure_task(task, async |vault| {
            vault.put_path(name, &self.get_path(name), PutMode::Overwrite, &|_| {}).await?;
            Ok(vault.delete_unused_chunks(&|_| {}).await?)
        })
        .await
    }

    async fn put_records(&self, task: &str, names: &[String]) -> Result<()> {
        let paths = Vec::from_iter(names.iter().map(|name| (name.clone(), self.get_path(name))));
        paths.iter().try_for_each(|(_, path)| write_random_file(path, NOTE_BYTES).map(drop))?;
        // A catalog page takes a token too.
        self.refill_tokens(names.len() + names.len() / 64 + 16).await?;
        self.measure_task(task, async |vault| {
            let mut results = Vec::new();
            let (options, on_result) = (PutMode::Create.into(), &mut |_, it| results.push(it));
            vault.put_paths(&paths, &options, &|_| {}, on_result).await?;
            let saved_count = results.into_iter().collect::<Result<Vec<_>, _>>()?.len();
            ensure!(saved_count == paths.len(), "{saved_count} of {} are saved", paths.len());
            Ok(())
        })
        .await
    }

    async fn get_file(&self, task: &str, name_and_path: &str, expected: &[u8]) -> Result<()> {
        self.measure_task(task, async |vault| {
            let (_, content) = vault.open_path(name_and_path).await?;
            ensure!(vault.read_content(&content).await? == expected, "the content is wrong");
            Ok(())
        })
        .await
    }

    async fn list_names(&self, task: &str, expected: &[String]) -> Result<()> {
        self.measure_task(task, async |vault| check_names(vault.list_names().await?, expected))
            .await
    }

    async fn move_record(&self, task: &str, name: &str, new_name: &str) -> Result<()> {
        self.measure_task(task, async |vault| {
            vault.rename(name, new_name).await?;
            Ok(vault.delete_unused_chunks(&|_| {}).await?)
        })
        .await?;
        Ok(fs::rename(self.get_path(name), self.get_path(new_name))?)
    }

    async fn remove_record(&self, task: &str, name: &str) -> Result<()> {
        self.measure_task(task, async |vault| {
            vault.remove(name).await?;
            Ok(vault.delete_unused_chunks(&|_| {}).await?)
        })
        .await
    }

    async fn set_release(&self, task: &str, name: &str) -> Result<()> {
        self.measure_task(task, async |vault| {
            let deadline = Deadline::After(RELEASE_INTERVAL);
            let plan = vault.plan_release(name, &[vault.get_address()], deadline, false).await?;
            vault.set_release(plan).await?;
            vault.build_release_index(|| {}).await?;
            Ok(())
        })
        .await
    }
}

fn check_names(listed: Vec<String>, expected: &[String]) -> Result<()> {
    let (listed_count, expected_count) = (listed.len(), expected.len());
    ensure!(
        listed == expected,
        "the {listed_count} listed names are not the {expected_count} saved"
    );
    Ok(())
}

async fn check_in(vault: &Vault) -> Result<()> {
    let report = vault.check_in().await?;
    let is_saved = report.is_complete() && report.releases.iter().all(|it| it.state.is_ok());
    ensure!(is_saved && report.releases.len() == 1, "the release is not postponed");
    Ok(())
}

pub async fn run_file_tasks(bench: &Bench<'_>) -> Result<()> {
    let laptop = bench.create_owner()?;
    laptop.refill_tokens(64 + 32 * bench.iter_runs().count()).await?;
    let names = ["first".to_owned()];
    write_random_file(&laptop.get_path("first"), NOTE_BYTES)?;
    laptop.put_record("put, the first name", "first").await?;
    for (run, link) in bench.iter_runs() {
        laptop.set_link(link);
        let (name, new_name) = (&format!("note-{run}"), &format!("renamed-{run}"));
        laptop.list_names("ls, 1 name", &names).await?;
        write_random_file(&laptop.get_path(name), NOTE_BYTES)?;
        laptop.put_record("put, 4 kB, a new name", name).await?;
        let content = insert_line(&laptop.get_path(name))?;
        laptop.put_record("put, 4 kB, an overwrite", name).await?;
        laptop.get_file("get, 4 kB", name, &content).await?;
        laptop.move_record("mv, 4 kB", name, new_name).await?;
        laptop.remove_record("rm, 1 other name", new_name).await?;
    }
    for (run, &link) in bench.links.iter().enumerate() {
        laptop.set_link(link);
        let name = &format!("draft-{run}");
        write_random_file(&laptop.get_path(name), 300_000)?;
        laptop.put_record("put, 300 kB", name).await?;
        let content = insert_line(&laptop.get_path(name))?;
        laptop.put_record("put, one line in 300 kB", name).await?;
        laptop.get_file("get, 300 kB", name, &content).await?;
    }
    laptop.set_link(Link::REFERENCE);
    let content = write_random_file(&laptop.get_path("video"), bench.apply_scale(10_000_000))?;
    laptop.put_record("put, a large file", "video").await?;
    laptop.get_file("get, a large file", "video", &content).await?;
    laptop.set_release("release set, 4 kB", "first").await?;
    for (_, link) in bench.iter_runs() {
        laptop.set_link(link);
        insert_line(&laptop.get_path("video"))?;
        laptop.put_record("put, one line in a large file", "video").await?;
        laptop.measure_task("check-in", check_in).await?;
    }
    Ok(())
}

pub async fn run_name_tasks(bench: &Bench<'_>) -> Result<()> {
    let laptop = bench.create_owner()?;
    let name_count = bench.apply_scale(NAME_COUNT).max(bench.iter_runs().count() + 1);
    let mut names =
        Vec::from_iter((0..name_count).map(|index| format!("interview-{index:05}.txt")));
    let (batch, others) = names.split_at(bench.apply_scale(BATCH_FILE_COUNT));
    laptop.put_records(&format!("put, {} small files", batch.len()), batch).await?;
    for names in others.chunks(NAMES_PER_REFILL) {
        laptop.put_records(&format!("put, {} more small files", names.len()), names).await?;
    }
    for &link in &bench.links {
        laptop.set_link(link);
        let recover_names = async |vault: &Vault| check_names(vault.recover_names().await?, &names);
        let task = &format!("init --recover, {name_count} names");
        laptop.add_device()?.measure_task(task, recover_names).await?;
    }
    laptop.refill_tokens(2 * bench.iter_runs().count()).await?;
    for (_, link) in bench.iter_runs() {
        laptop.set_link(link);
        let label_task = |command| format!("{command}, {name_count} names");
        laptop.list_names(&label_task("ls"), &names).await?;
        let name = names.remove(rand::random_range(0..names.len()));
        laptop.remove_record(&label_task("rm"), &name).await?;
        let name = format!("later-{name}");
        let content = write_random_file(&laptop.get_path(&name), NOTE_BYTES)?;
        laptop.put_record(&label_task("put, 4 kB, a new name"), &name).await?;
        laptop.get_file(&label_task("get, 4 kB"), &name, &content).await?;
        names.push(name);
        names.sort();
    }
    laptop.set_link(Link::REFERENCE);
    let list_records = async |vault: &Vault| {
        check_names(vault.list().await?.into_iter().map(|record| record.name).collect(), &names)
    };
    laptop.measure_task(&format!("ls --long, {name_count} names"), list_records).await
}

/// Returns the relative paths of the files of each kind.
fn create_directory(bench: &Bench<'_>, directory: &Path) -> Result<[Vec<PathBuf>; 3]> {
    let mut paths = <[Vec<PathBuf>; 3]>::default();
    for (paths, (kind, file_count, min_bytes, max_bytes)) in paths.iter_mut().zip(DIRECTORY_CONTENT)
    {
        for index in 0..bench.apply_scale(file_count) {
            let path = PathBuf::from(format!("{kind}/source-{}/{index}", index % 20));
            write_random_file(&directory.join(&path), rand::random_range(min_bytes..max_bytes))?;
            paths.push(path);
        }
    }
    Ok(paths)
}

pub async fn run_directory_tasks(bench: &Bench<'_>) -> Result<()> {
    let laptop = bench.create_owner()?;
    let (desktop, case) = (laptop.add_device()?, &laptop.get_path("case"));
    let (mut paths, copy) = (create_directory(bench, case)?, &desktop.get_path("case"));
    laptop.refill_tokens(bench.apply_scale(1300) + 64 + 8 * bench.iter_runs().count()).await?;
    laptop.put_record("put, a directory", "case").await?;
    let download_copy = async |vault: &Vault| {
        Ok(vault.save_content(&vault.open_path("case").await?.1, copy, &|_| {}).await?)
    };
    desktop.measure_task("get, a directory", download_copy).await?;
    for (run, link) in bench.iter_runs() {
        [&laptop, &desktop].iter().for_each(|device| device.set_link(link));
        let [notes, _, photos] = &mut paths;
        let note = &notes[rand::random_range(0..notes.len())];
        laptop.put_record("put, no change", "case").await?;
        insert_line(&case.join(note))?;
        laptop.put_record("put, one line in a note", "case").await?;
        let photo_index = rand::random_range(0..photos.len());
        let (photo, new_path) = (&mut photos[photo_index], format!("photos/selected-{run}"));
        fs::rename(case.join(&photo), case.join(&new_path))?;
        *photo = new_path.into();
        laptop.put_record("put, a renamed photo", "case").await?;
        insert_line(&case.join(photo))?;
        laptop.put_record("put, one line in a photo", "case").await?;
        let note = &notes[rand::random_range(0..notes.len())];
        let (name, content) = (format!("case/{}", note.display()), fs::read(case.join(note))?);
        desktop.get_file("get, one note", &name, &content).await?;
        let update_copy = async |vault: &Vault| {
            let (_, content) = vault.open_path("case").await?;
            Ok(vault.update_copy(&content, copy, UpdateOptions::default(), &|_| {}).await?)
        };
        desktop.measure_task("get, an update of a copy", update_copy).await?;
    }
    for path in paths.iter().flatten() {
        ensure!(fs::read(case.join(path))? == fs::read(copy.join(path))?, "{path:?} differs");
    }
    for &link in &bench.links {
        laptop.set_link(link);
        let (phone, note) = (laptop.add_device()?, &paths[0][paths[0].len() / 2]);
        let (name, content) = (format!("case/{}", note.display()), fs::read(case.join(note))?);
        phone
            .measure_task("init --recover, 1 name", async |it| Ok(it.recover_names().await?))
            .await?;
        phone.get_file("get, one note, on a new device", &name, &content).await?;
        let list_entries = async |vault: &Vault| {
            let entries = vault.list_entries(&vault.open_path("case").await?.1).await?;
            let file_count = entries.iter().filter(|entry| !entry.is_directory).count();
            ensure!(file_count == paths.iter().flatten().count(), "it lists {file_count} files");
            Ok(())
        };
        phone.measure_task("ls, a directory, on a new device", list_entries).await?;
    }
    laptop.set_link(Link::REFERENCE);
    laptop.set_release("release set, a directory", "case").await?;
    for (_, link) in bench.iter_runs() {
        laptop.set_link(link);
        insert_line(&case.join(&paths[0][rand::random_range(0..paths[0].len())]))?;
        laptop.put_record("put, one line in a note, with a release", "case").await?;
    }
    laptop.set_link(Link::REFERENCE);
    laptop.move_record("mv, a directory with a release", "case", "archive").await?;
    laptop.remove_record("rm, a directory with a release", "archive").await
}
