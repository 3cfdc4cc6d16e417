//! Tests of one forwarder between a requester and two possible holders.

use std::iter;

use super::*;

const NOW: Instant = Instant::ZERO;
const ROUTE: RouteId = RouteId([1; 16]);
const REQUESTER: LinkId = LinkId(0);
const HOLDER: LinkId = LinkId(1);
const OTHER: LinkId = LinkId(2);

fn create_query(hop_count: u8) -> Kind {
    Kind::Query {
        header: Scope::Broadcast.into(),
        hop_count,
    }
}

fn take_messages(router: &mut FileRouter) -> Vec<(LinkId, Kind)> {
    let messages = iter::from_fn(|| router.poll_output()).filter_map(|(_, output)| match output {
        FileOutput::Transmit { link, message, .. } => {
            Some((link, decode_message(&message).unwrap().1))
        }
        _ => None,
    });
    messages.collect()
}

/// Delivers a message and returns what the router sends as a result.
fn deliver_message(router: &mut FileRouter, link: LinkId, kind: Kind) -> Vec<(LinkId, Kind)> {
    router
        .handle_message(NOW, link, &encode_message(ROUTE, kind, &[]))
        .unwrap();
    take_messages(router)
}

fn create_connected_forwarder() -> FileRouter {
    let (mut router, links) = (FileRouter::default(), [REQUESTER, HOLDER, OTHER]);
    links
        .iter()
        .for_each(|link| router.handle_link_up(*link, false));
    deliver_message(&mut router, REQUESTER, create_query(0));
    router.forward_query(ROUTE, Scope::Broadcast.into(), &[], &links, false);
    assert_eq!(
        take_messages(&mut router),
        [(HOLDER, create_query(1)), (OTHER, create_query(1))]
    );
    assert_eq!(
        deliver_message(&mut router, HOLDER, Kind::Offer),
        [(REQUESTER, Kind::Offer)]
    );
    router
}

const CLOSE_BOTH_ENDS: [(LinkId, Kind); 2] = [(REQUESTER, Kind::Close), (HOLDER, Kind::Close)];

#[test]
fn a_link_outside_the_route_cannot_affect_it() {
    let mut router = create_connected_forwarder();
    assert_eq!(
        deliver_message(&mut router, REQUESTER, Kind::Request),
        [(HOLDER, Kind::Request)]
    );
    assert_eq!(
        deliver_message(&mut router, OTHER, Kind::Offer),
        [(OTHER, Kind::Close)]
    );
    for kind in [create_query(0), Kind::Request, Kind::Response, Kind::Close] {
        assert_eq!(deliver_message(&mut router, OTHER, kind), []);
    }
    assert_eq!(
        deliver_message(&mut router, HOLDER, Kind::Response),
        [(REQUESTER, Kind::Response)]
    );
}

#[test]
fn an_unsolicited_response_closes_the_route() {
    assert_eq!(
        deliver_message(&mut create_connected_forwarder(), HOLDER, Kind::Response),
        CLOSE_BOTH_ENDS
    );
}

#[test]
fn a_request_beyond_the_window_closes_the_route() {
    let mut router = create_connected_forwarder();
    for _ in 0..MAX_WINDOW {
        assert_eq!(
            deliver_message(&mut router, REQUESTER, Kind::Request),
            [(HOLDER, Kind::Request)]
        );
    }
    assert_eq!(
        deliver_message(&mut router, REQUESTER, Kind::Request),
        CLOSE_BOTH_ENDS
    );
}

#[test]
fn queries_beyond_the_limit_are_dropped_and_routes_expire() {
    let mut router = create_connected_forwarder();
    for index in 0..10_000_u128 {
        let message = encode_message(RouteId(index.to_le_bytes()), create_query(0), &[]);
        router.handle_message(NOW, OTHER, &message).unwrap();
    }
    assert_eq!(router.routes.len(), 1 + MAX_ROUTES_PER_LINK);
    router.handle_timeout(NOW + QUERY_LIFETIME);
    assert_eq!(
        (router.routes.len(), take_messages(&mut router)),
        (1, vec![])
    );
    router.handle_timeout(NOW + IDLE_TIMEOUT);
    assert_eq!(take_messages(&mut router), CLOSE_BOTH_ENDS);
    assert_eq!(router.poll_timeout(), None);
}

#[test]
fn truncated_and_oversized_messages_are_errors() {
    let message = encode_message(ROUTE, Kind::Request, &[0; 128]);
    assert!(decode_message(&message).is_ok());
    assert!((0..message.len()).all(|length| decode_message(&message[..length]).is_err()));
    assert!(decode_message(&encode_message(ROUTE, Kind::Request, &[0; 193])).is_err());
}

/// Sends `query_count` new queries on `link` and returns how many became routes.
fn send_queries(router: &mut FileRouter, now: Instant, link: LinkId, query_count: usize) -> usize {
    let initial_count = router.routes.len();
    for index in initial_count..initial_count + query_count {
        let message = encode_message(RouteId((index as u128).to_le_bytes()), create_query(0), &[]);
        router.handle_message(now, link, &message).unwrap();
    }
    router.routes.len() - initial_count
}

#[test]
fn routes_of_pinned_relays_are_limited_per_link_and_per_node() {
    let mut router = FileRouter::default();
    let route_counts = [REQUESTER, HOLDER, OTHER].map(|link| {
        router.handle_link_up(link, true);
        send_queries(&mut router, NOW, link, MAX_ROUTES)
    });
    assert_eq!(route_counts[0], MAX_ROUTES_PER_LINK * TRUSTED_LINK_FACTOR);
    assert_eq!(router.routes.len(), MAX_ROUTES);
}

#[test]
fn queries_after_a_burst_are_limited_by_rate() {
    let mut router = FileRouter::default();
    router.handle_link_up(REQUESTER, false);
    send_queries(&mut router, NOW, REQUESTER, MAX_ROUTES_PER_LINK);
    router.close_matching_routes(|_| true);
    let route_count = send_queries(
        &mut router,
        NOW + Duration::from_secs(1),
        REQUESTER,
        MAX_ROUTES_PER_LINK,
    );
    assert!(QUERIES_PER_SECOND_PER_LINK.abs_diff(route_count as u64) <= 1);
}

#[test]
fn a_query_beyond_the_hop_limit_is_dropped() {
    let route_counts = [MAX_HOP_COUNT - 1, MAX_HOP_COUNT].map(|hop_count| {
        let mut router = FileRouter::default();
        router.handle_link_up(REQUESTER, false);
        deliver_message(&mut router, REQUESTER, create_query(hop_count));
        router.routes.len()
    });
    assert_eq!(route_counts, [1, 0]);
}

#[test]
fn retained_routes_outlast_the_idle_timeout_and_take_half_of_a_link_limit() {
    let mut router = FileRouter::default();
    router.handle_link_up(REQUESTER, false);
    for index in 0..MAX_ROUTES_PER_LINK as u128 {
        let id = RouteId(index.to_le_bytes());
        let query = encode_message(id, create_query(0), &[]);
        router.handle_message(NOW, REQUESTER, &query).unwrap();
        router.accept_query(NOW, id);
        let retention = encode_message(id, Kind::Retain, &[]);
        router.handle_message(NOW, REQUESTER, &retention).unwrap();
    }
    router.handle_timeout(NOW + IDLE_TIMEOUT);
    take_messages(&mut router);
    assert_eq!(router.routes.len(), MAX_ROUTES_PER_LINK / 2);
    assert_eq!(router.poll_timeout(), Some(NOW + RETENTION_TIMEOUT));
    router.handle_timeout(NOW + RETENTION_TIMEOUT);
    assert_eq!(router.routes.len(), 0);
}

const MERGEABLE: QueryHeader = QueryHeader {
    scope: Scope::Channel([7; 32]),
    reach: Reach::All,
    is_mergeable: true,
    is_urgent: false,
    is_deferrable: false,
};
const SEARCH: RouteId = RouteId([9; 16]);

/// The route of the requester on `link`.
fn get_route(link: LinkId) -> RouteId {
    RouteId([link.0 as u8; 16])
}

/// Delivers a message, merges it if it is a query, and returns what the router sends.
fn deliver_merged(
    router: &mut FileRouter,
    link: LinkId,
    kind: Kind,
    body: &[u8],
) -> Vec<(LinkId, Kind, Vec<u8>)> {
    let id = if link == HOLDER {
        SEARCH
    } else {
        get_route(link)
    };
    (router.handle_message(NOW, link, &encode_message(id, kind, body))).unwrap();
    if let Kind::Query { header, .. } = kind {
        router.merge_query(NOW, (id, SEARCH), header, body, &[HOLDER], false);
    }
    let outputs = iter::from_fn(|| router.poll_output());
    Vec::from_iter(outputs.filter_map(|(_, output)| match output {
        FileOutput::Transmit { link, message, .. } => {
            let (_, kind, body) = decode_message(&message).unwrap();
            Some((link, kind, body.to_vec()))
        }
        _ => None,
    }))
}

fn create_mergeable_query(hop_count: u8) -> Kind {
    let header = MERGEABLE;
    Kind::Query { header, hop_count }
}

/// Returns a router on which `REQUESTER` and `OTHER` share one route to `HOLDER`.
fn create_merging_forwarder(is_relay: bool) -> FileRouter {
    let mut router = FileRouter::default();
    router.set_relay(is_relay);
    for link in [REQUESTER, HOLDER, OTHER] {
        router.handle_link_up(link, false);
    }
    let query = create_mergeable_query(0);
    assert_eq!(
        deliver_merged(&mut router, REQUESTER, query, b"file"),
        [(HOLDER, create_mergeable_query(1), b"file".to_vec())]
    );
    assert_eq!(deliver_merged(&mut router, OTHER, query, b"file"), []);
    assert_eq!(
        deliver_merged(&mut router, HOLDER, Kind::Offer, &[]),
        [REQUESTER, OTHER].map(|link| (link, Kind::Offer, vec![]))
    );
    router
}

#[test]
fn equal_requests_reach_the_holder_once_and_each_requester_keeps_its_order() {
    let router = &mut create_merging_forwarder(false);
    let create_message = |link, kind, byte| (link, kind, vec![byte]);
    for (link, request) in [(REQUESTER, 1), (OTHER, 2)] {
        assert_eq!(
            deliver_merged(router, link, Kind::Request, &[request]),
            [create_message(HOLDER, Kind::Request, request)]
        );
    }
    assert_eq!(deliver_merged(router, OTHER, Kind::Request, &[1]), []);
    assert_eq!(
        deliver_merged(router, HOLDER, Kind::Response, &[10]),
        [create_message(REQUESTER, Kind::Response, 10)]
    );
    assert_eq!(deliver_merged(router, REQUESTER, Kind::Close, &[]), []);
    assert_eq!(
        deliver_merged(router, HOLDER, Kind::Response, &[20]),
        [20, 10].map(|byte| create_message(OTHER, Kind::Response, byte))
    );
    assert_eq!(
        deliver_merged(router, OTHER, Kind::Close, &[]),
        [(HOLDER, Kind::Close, vec![])]
    );
    assert_eq!(router.poll_timeout(), None);
}

#[test]
fn a_relay_serves_a_later_requester_until_the_holder_closes_the_route() {
    let router = &mut create_merging_forwarder(true);
    deliver_merged(router, REQUESTER, Kind::Request, &[1]);
    deliver_merged(router, HOLDER, Kind::Response, &[10]);
    for link in [REQUESTER, OTHER] {
        assert_eq!(deliver_merged(router, link, Kind::Close, &[]), []);
    }
    deliver_merged(router, OTHER, create_mergeable_query(0), b"file");
    assert_eq!(
        deliver_merged(router, OTHER, Kind::Request, &[1]),
        [(OTHER, Kind::Response, vec![10])]
    );
    assert_eq!(
        deliver_merged(router, HOLDER, Kind::Close, &[]),
        [(OTHER, Kind::Close, vec![])]
    );
    assert_eq!(router.iter_merged_scopes().count(), 0);
}

#[test]
fn a_phone_evicts_old_responses_and_requests_them_again() {
    let router = &mut create_merging_forwarder(false);
    for request in 0..=128 {
        deliver_merged(router, REQUESTER, Kind::Request, &[request]);
        deliver_merged(router, HOLDER, Kind::Response, &[0; 32 * 1024]);
    }
    let [newest, oldest] =
        [128, 0].map(|request| deliver_merged(router, OTHER, Kind::Request, &[request]));
    assert_eq!((newest[0].0, oldest[0].0), (OTHER, HOLDER));
}

#[test]
fn closing_a_scope_withdraws_the_responses_that_were_not_sent() {
    let router = &mut create_merging_forwarder(true);
    deliver_merged(router, REQUESTER, Kind::Request, &[1]);
    deliver_merged(router, HOLDER, Kind::Response, &[10]);
    let request = encode_message(get_route(OTHER), Kind::Request, &[1]);
    router.handle_message(NOW, OTHER, &request).unwrap();
    router.close_merged_scope(MERGEABLE.scope);
    assert_eq!(
        take_messages(router),
        [REQUESTER, OTHER, HOLDER].map(|link| (link, Kind::Close))
    );
}
