//! The plaintext messages of group control, handovers and device pairing, fed to the application.

use shardfeed_node::testing::ServiceEnd;
use shardfeed_sync::Role;

use crate::Seeds;
use crate::fixture::{AUTHOR, FIXTURE, Fixture, JOINER, LEAVER, MEMBER, NEW_DEVICE, open_app};
use crate::script::{iter_steps, write_step};

fn get_role(store_index: usize) -> Role {
    if store_index == AUTHOR {
        Role::Responder
    } else {
        Role::Initiator
    }
}

/// The first two bytes select the device and one of its services. Each step is a message.
pub(crate) fn run_script(input: &[u8]) -> Option<()> {
    let (selectors, script) = input.split_first_chunk()?;
    let [store_index, service_index] = selectors.map(usize::from);
    FIXTURE.with_borrow_mut(|fixture| {
        fixture.stores.get(store_index)?;
        fixture.run_app(store_index, |app| {
            let end = ServiceEnd::list_ends(app).into_iter().nth(service_index)?;
            end.open_circuit(app, get_role(store_index)).ok()?;
            iter_steps(script)
                .try_for_each(|(_, message)| end.deliver_message(app, message).ok().map(drop))
        })
    })
}

/// Runs one service of the device at `store_index` with the author and records both directions.
fn record_exchange(
    fixture: &Fixture,
    store_index: usize,
    service_index: usize,
) -> Option<[Vec<u8>; 2]> {
    let store_indexes = [store_index, AUTHOR];
    let mut apps =
        store_indexes.map(|index| open_app(fixture.stores[index].copy_to_memory().unwrap()));
    let [local_ends, remote_ends] = apps.each_mut().map(ServiceEnd::list_ends);
    let local_end = local_ends.get(service_index)?;
    let remote_index = remote_ends
        .iter()
        .position(|end| end.key == local_end.key)?;
    let ends = [local_end, &remote_ends[remote_index]];
    let mut scripts = [
        vec![store_index as u8, service_index as u8],
        vec![AUTHOR as u8, remote_index as u8],
    ];
    let mut outputs = [0, 1].map(|side| {
        ends[side]
            .open_circuit(&mut apps[side], get_role(store_indexes[side]))
            .unwrap()
    });
    while let Some(sender) = outputs.iter().position(|messages| !messages.is_empty()) {
        let (receiver, message) = (1 - sender, outputs[sender].remove(0));
        write_step(&mut scripts[receiver], 0, &message);
        outputs[receiver].extend(
            ends[receiver]
                .deliver_message(&mut apps[receiver], &message)
                .unwrap(),
        );
    }
    Some(scripts)
}

pub(crate) fn create_seeds() -> Seeds {
    FIXTURE.with_borrow(|fixture| {
        let services = [MEMBER, JOINER, NEW_DEVICE, LEAVER]
            .into_iter()
            .flat_map(|store_index| (0..4).map(move |service_index| (store_index, service_index)));
        services
            .filter_map(|(store_index, service_index)| {
                record_exchange(fixture, store_index, service_index)
            })
            .flatten()
            .collect()
    })
}
