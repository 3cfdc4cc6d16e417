//! Invitations to a flooded inbox.

use shardfeed_core::Topic;
use shardfeed_core::batch::{BatchWriter, Envelope, INITIAL_PRIORITY_CEILING};
use shardfeed_core::replica::{Origin, Replica};
use shardfeed_node::App;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_store::MAX_INBOX_ENVELOPES;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

#[test]
fn invitation_arrives_after_a_flood_at_the_greatest_priority() {
    let mut fixture = Fixture::new(1);
    let invitee = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    let inbox = Topic::Inbox(fixture.get_user_id(invitee)).into();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(invitee, RIGHT_RELAY);
    // The inbox keeps the greatest ids of 40 batches, so a further envelope rarely outranks one.
    for batch_index in 0..40 {
        let mut writer = BatchWriter::default();
        for index in 0..MAX_INBOX_ENVELOPES {
            writer.write_envelope(&Envelope {
                priority: INITIAL_PRIORITY_CEILING,
                sealed: format!("{batch_index} {index}").into_bytes(),
            });
        }
        let batch = writer.into_bytes();
        fixture.call(LEFT_RELAY, |app, _| {
            Ok(app
                .get_store()
                .import_batch(&inbox, &batch, Origin::Bundle)?)
        });
    }
    fixture.call_with_user(FOUNDER, App::invite_member, invitee);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.connect(invitee, RIGHT_RELAY);
    fixture.accept_invitation(invitee);
}
