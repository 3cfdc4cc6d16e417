//! The files of entries on the branches of a fork.

use super::files::{PHOTO_BYTES, Visibility};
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
