//! File routing messages, and the blocks that they carry.

use std::time::Duration;

use shardfeed_core::blob::{BlobHasher, BlobVerifier, Block};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{BlobId, Instant, UserId};
use shardfeed_sync::LinkId;
use shardfeed_sync::files::{FileOutput, FileRouter, QueryHeader, RouteEvent, RouteId, Scope};

use crate::Seeds;
use crate::script::{iter_steps, write_step};

const LINKS: [LinkId; 2] = [LinkId(0), LinkId(1)];
const OWN_ROUTE: RouteId = RouteId([0; 16]);

fn create_router() -> FileRouter {
    let mut router = FileRouter::default();
    router.set_relay(true);
    LINKS
        .iter()
        .for_each(|link| router.handle_link_up(*link, false));
    router
}

/// The low bit of an opcode selects the link; the other bits are seconds that elapse first.
pub(crate) fn route_messages(script: &[u8]) -> Option<()> {
    let (mut router, mut now) = (create_router(), Instant::ZERO);
    router.open_route(now, OWN_ROUTE, Scope::Broadcast.into());
    router.forward_query(OWN_ROUTE, Scope::Broadcast.into(), b"query", &LINKS, false);
    let mut search_count = 0_u128;
    for (opcode, message) in iter_steps(script) {
        now = now + Duration::from_secs((opcode >> 1).into());
        router.handle_timeout(now);
        router
            .handle_message(now, LINKS[usize::from(opcode & 1)], message)
            .ok()?;
        while let Some((route, output)) = router.poll_output() {
            let FileOutput::Event(event) = output else {
                continue;
            };
            match event {
                RouteEvent::Query(header, _) if header.scope == Scope::Broadcast => {
                    router.accept_query(now, route)
                }
                RouteEvent::Query(header, body) => {
                    let is_intercepted = matches!(header.scope, Scope::Author(_));
                    if header.is_mergeable {
                        search_count += 1;
                        let ids = (route, RouteId((!search_count).to_le_bytes()));
                        router.merge_query(now, ids, header, &body, &LINKS, is_intercepted);
                    } else {
                        router.forward_query(route, header, &body, &LINKS, is_intercepted);
                    }
                }
                RouteEvent::Connected(_) => router.send_request(now, route, b"request"),
                RouteEvent::Message(body) => router.send_response(now, route, &body),
                RouteEvent::Closed => {}
            }
        }
    }
    router.close_route(OWN_ROUTE);
    LINKS.iter().for_each(|link| router.handle_link_down(*link));
    while router.poll_output().is_some() {}
    assert_eq!(router.poll_timeout(), None, "a route outlived its links");
    Some(())
}

/// Moves the messages of `sender` to `receiver` and records them under `opcode`.
fn pass_messages(
    sender: &mut FileRouter,
    receiver: &mut FileRouter,
    opcode: u8,
    script: &mut Vec<u8>,
) {
    while let Some((_, output)) = sender.poll_output() {
        if let FileOutput::Transmit { link, message, .. } = output {
            write_step(script, opcode, &message);
            receiver
                .handle_message(Instant::ZERO, link, &message)
                .unwrap();
        }
    }
}

pub(crate) fn create_route_seeds() -> Seeds {
    let scopes = [
        Scope::Broadcast,
        Scope::Broadcast,
        Scope::Author(UserId([1; 32])),
        Scope::Channel([2; 32]),
        Scope::Channel([2; 32]),
    ];
    let record_transfer = |(index, scope)| {
        let (route, now, mut script) = (RouteId([index; 16]), Instant::ZERO, Vec::new());
        let (requester, holder) = (&mut create_router(), &mut create_router());
        let header = QueryHeader {
            is_mergeable: index > 2,
            ..QueryHeader::from(scope)
        };
        requester.open_route(now, route, header);
        requester.forward_query(route, header, b"query", &LINKS[..1], false);
        pass_messages(requester, holder, 0, &mut script);
        holder.accept_query(now, route);
        pass_messages(holder, requester, 1, &mut script);
        requester.send_request(now, route, b"request");
        pass_messages(requester, holder, 0, &mut script);
        holder.send_response(now, route, b"response");
        holder.close_route(route);
        pass_messages(holder, requester, 1, &mut script);
        script
    };
    (0..).zip(scopes).map(record_transfer).collect()
}

/// The first step is the header, which the file's author chooses freely. In later steps the
/// opcode is a level, and the body is an index and a block.
pub(crate) fn verify_blocks(script: &[u8]) -> Option<()> {
    let mut steps = iter_steps(script);
    let (_, header) = steps.next()?;
    let mut verifier = BlobVerifier::new(BlobId(compute_hash("public blob id", &[header]).0), None);
    verifier.verify_block(Block::Header, header).ok()?;
    for (level, body) in steps {
        let (index, bytes) = body.split_first_chunk()?;
        let block = Block::Node {
            level,
            index: u32::from_le_bytes(*index),
        };
        verifier.find_unverified_ancestor(block);
        let expected_range = verifier.locate_block(block);
        assert_eq!(
            Some(verifier.verify_block(block, bytes).ok()?),
            expected_range
        );
    }
    Some(())
}

pub(crate) fn create_block_seeds() -> Seeds {
    let (mut hasher, mut script) = (BlobHasher::default(), Vec::new());
    hasher.append_blocks(b"content");
    write_step(&mut script, 0, &hasher.finish(None).header);
    write_step(&mut script, 0, b"\0\0\0\0content");
    vec![script]
}
