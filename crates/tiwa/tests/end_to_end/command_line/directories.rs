//! Two devices work on one directory.

use std::fs;

use serde_json::{Value, json};

use super::{
    reporter::read_tree,
    support::{CommandAssertions, TestNetwork, generate_content},
};

fn list_paths(result: &Value) -> Vec<&str> {
    result["entries"].as_array().unwrap().iter().map(|it| it["path"].as_str().unwrap()).collect()
}

#[test]
fn devices_list_read_merge_and_update_one_directory() {
    let network = TestNetwork::start();
    let (laptop, phrase) = network.create_owner();
    fs::create_dir_all(laptop.get_path("case/notes/cache")).unwrap();
    for path in ["notes/a.txt", "notes/b.txt", "notes/a.tmp", "notes/cache/c.txt"] {
        fs::write(laptop.get_path("case").join(path), path).unwrap();
    }
    fs::write(laptop.get_path("case/photo"), generate_content(100_000)).unwrap();
    laptop.build_command("put case --exclude [").expect_error(2, "--exclude \"[\"");
    laptop.build_command("put case --exclude *.tmp --exclude notes/cache/").expect_exit(0);
    fs::remove_file(laptop.get_path("case/notes/a.tmp")).unwrap();
    fs::remove_dir_all(laptop.get_path("case/notes/cache")).unwrap();

    let desktop = network.recover_device(&phrase);
    let listing = desktop.build_command("ls case/").expect_json(0);
    assert_eq!(list_paths(&listing), ["notes", "notes/a.txt", "notes/b.txt", "photo"]);
    assert_eq!(
        desktop.build_command("ls case/notes").expect_exit(0).stdout,
        b"notes/a.txt\nnotes/b.txt\n"
    );
    assert_eq!(desktop.get_content("case/notes/a.txt"), b"notes/a.txt");
    desktop.build_command("get case/notes -o notes").expect_exit(0);
    assert!(read_tree(&desktop.get_path("notes")) == read_tree(&laptop.get_path("case/notes")));
    desktop.build_command("get case/absent").expect_error(3, "no entry \"absent\"");
    desktop.build_command("ls absent/notes").expect_exit(3);
    desktop.build_put("case/photo", "a record").expect_exit(0);
    assert_eq!(desktop.get_content("case/photo"), b"a record");

    desktop.build_command("get case -o case --update").expect_exit(0);
    fs::write(desktop.get_path("case/notes/a.txt"), "desktop").unwrap();
    fs::remove_file(laptop.get_path("case/notes/b.txt")).unwrap();
    assert_eq!(desktop.build_command("put case --overwrite").expect_json(0)["merged"], false);
    assert_eq!(laptop.build_command("put case --overwrite").expect_json(0)["merged"], true);
    let update = desktop.build_command("get case -o case").expect_json(0);
    assert_eq!(update["removed_paths"], json!(["notes/b.txt"]));

    fs::write(desktop.get_path("case/draft"), "").unwrap();
    desktop.build_command("get case -o case").expect_error(1, "unsaved changes to \"draft\"");
    fs::remove_file(desktop.get_path("case/draft")).unwrap();

    fs::write(laptop.get_path("case/notes/a.txt"), "laptop").unwrap();
    for arguments in ["put case --overwrite", "get case -o case --update"] {
        laptop.build_command(arguments).expect_error(1, "also changed \"notes/a.txt\"");
    }
    fs::write(laptop.get_path("case/notes/a.txt"), "notes/a.txt").unwrap();
    laptop.build_command("get case -o case --update").expect_exit(0);
    assert!(read_tree(&desktop.get_path("case")) == read_tree(&laptop.get_path("case")));

    laptop.build_command("put case/photo case/notes --name x").expect_error(2, "single FILE");
    laptop
        .build_command("put case/photo case/../case/photo")
        .expect_error(2, "would both be named");
    let result =
        laptop.build_command("put absent case/photo case/notes case/notes/a.txt").expect_json(1);
    assert_eq!(result["unsaved_names"], json!(["absent"]));
    std::os::unix::fs::symlink("../photo", laptop.get_path("case/notes/link")).unwrap();
    laptop.build_command("put case/notes --overwrite").expect_error(0, "its target is NOT saved");
    laptop.build_command("mv case photo").expect_error(1, "already exists");
    laptop.build_command("mv case story").expect_exit(0);
    assert_eq!(
        desktop.build_command("ls").expect_exit(0).stdout,
        b"a.txt\ncase/photo\nnotes\nphoto\nstory\n"
    );
    assert!(desktop.get_content("story/photo") == generate_content(100_000));
}
