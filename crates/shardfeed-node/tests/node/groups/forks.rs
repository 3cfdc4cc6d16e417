//! The files of entries on the branches of a fork.

use shardfeed_node::App;
use shardfeed_node::app::feed::PageRequest;
use shardfeed_node::testing::NodeIndex;

use super::files::{Attachment, PHOTO_BYTES, Visibility};
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};
use super::mirror_refills::{copy_store, replace_store};

#[test]
fn fork_keeps_the_files_of_its_branches() {
    for visibility in [Visibility::Public, Visibility::Group] {
        let mut fixture = Fixture::new(1);
        let member = fixture.add_member(LEFT_RELAY);
        fixture.attach_file(FOUNDER, visibility, 1);
        let snapshot = copy_store(&mut fixture, FOUNDER);
        let photo = fixture.attach_file(FOUNDER, visibility, PHOTO_BYTES);
        fixture.wait_until_stored(FOUNDER, &photo);

        replace_store(&mut fixture, FOUNDER, snapshot);
        let draft = fixture.attach_file(FOUNDER, visibility, 2);
        fixture.call(FOUNDER, |app, _| app.delete_entry(draft.entry_id));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(fixture.read_stored_elsewhere(FOUNDER, &photo), None);
        assert_eq!(
            fixture.download_file(member, &photo).unwrap().len(),
            PHOTO_BYTES
        );
    }
}

/// Publishes a photo, and forks the log of `author` so that the photo is on a branch.
fn attach_branch_file(
    fixture: &mut Fixture,
    author: NodeIndex,
    visibility: Visibility,
) -> Attachment {
    fixture.attach_file(author, visibility, 1);
    let snapshot = copy_store(fixture, author);
    let photo = fixture.attach_file(author, visibility, PHOTO_BYTES);
    fixture.wait_until_stored(author, &photo);
    replace_store(fixture, author, snapshot);
    fixture.attach_file(author, visibility, 2);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert!(is_listed_on_branch(fixture, author, &photo));
    photo
}

fn is_listed_on_branch(fixture: &mut Fixture, node: NodeIndex, file: &Attachment) -> bool {
    let page = PageRequest::default();
    let forks = fixture.call(node, |app, _| app.list_forks(&page)).forks;
    forks.iter().any(|fork| {
        let list = fixture.call(node, |app, _| app.list_branch_entries(fork.log_id, &page));
        (list.entries.iter()).any(|item| item.entry.entry_id == file.entry_id)
    })
}

#[test]
fn author_deletes_an_entry_on_a_branch() {
    for visibility in [Visibility::Public, Visibility::Group] {
        let mut fixture = Fixture::new(2);
        let reader = match visibility {
            Visibility::Public => fixture.add_follower(LEFT_RELAY),
            Visibility::Group => fixture.add_member(LEFT_RELAY),
        };
        let photo = attach_branch_file(&mut fixture, FOUNDER, visibility);
        assert!(is_listed_on_branch(&mut fixture, reader, &photo));
        fixture.call(FOUNDER, |app, _| app.delete_entry(photo.entry_id));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        for node in [FOUNDER, reader] {
            assert!(!is_listed_on_branch(&mut fixture, node, &photo));
        }
        assert!(fixture.download_file(reader, &photo).is_err());
    }
}

#[test]
fn departed_member_delivers_the_branches_of_an_excluded_author() {
    let mut fixture = Fixture::new(3);
    let [author, receiver, member] = [LEFT_RELAY; 3].map(|relay| fixture.add_member(relay));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [receiver, member] {
        fixture.network.disconnect(node, LEFT_RELAY);
    }
    let photo = attach_branch_file(&mut fixture, author, Visibility::Group);
    fixture.network.disconnect(author, LEFT_RELAY);
    fixture.call_with_user(FOUNDER, App::exclude_member, author);
    fixture.call(FOUNDER, App::leave_and_delete_group);
    let store = fixture.network.stop_node(LEFT_RELAY);
    fixture.network.start_node(LEFT_RELAY, store).unwrap();
    for node in [receiver, member] {
        fixture.network.connect(node, LEFT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert!(is_listed_on_branch(&mut fixture, node, &photo));
        assert_eq!(
            fixture.download_file(node, &photo).unwrap().len(),
            PHOTO_BYTES
        );
    }
    fixture.wait_until_files_deleted(&[FOUNDER]);
}

#[test]
fn mirror_serves_the_file_of_a_branch_entry() {
    let mut fixture = Fixture::new(4);
    let author = fixture.add_member(LEFT_RELAY);
    fixture.add_left_mirror();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    let photo = attach_branch_file(&mut fixture, author, Visibility::Group);
    fixture.network.disconnect(author, LEFT_RELAY);
    let store = fixture.network.stop_node(LEFT_RELAY);
    fixture.network.start_node(LEFT_RELAY, store).unwrap();
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(
        fixture.download_file(FOUNDER, &photo).unwrap().len(),
        PHOTO_BYTES
    );
}
