//! A community with one relay and one village, whose head has opened a group to its cards.

use std::fmt::Debug;
use std::time::Duration;

use shardfeed_core::{GroupId, UserId};
use shardfeed_node::app::AppConfig;
use shardfeed_node::app::community::{CardQuery, CardView, EnrolmentState, RegisterRow};
use shardfeed_node::app::feed::PageRequest;
use shardfeed_node::app::groups::{GroupState, NewGroup};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::{Network, NodeIndex, format_address};
use shardfeed_node::{App, Result};

pub(super) const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);
pub(super) const RELAY: NodeIndex = NodeIndex(0);
pub(super) const OFFICE: NodeIndex = NodeIndex(1);
/// The admin of the group.
pub(super) const HEAD: NodeIndex = NodeIndex(2);
pub(super) const HEAD_NAME: &str = "王大山";
pub(super) const VILLAGE_NAME: &str = "青山村";

pub(super) struct Fixture {
    pub(super) network: Network,
    pub(super) village_id: u32,
    pub(super) group_id: GroupId,
}

pub(super) fn create_row(name: &str, village: &str) -> RegisterRow {
    RegisterRow {
        name: name.into(),
        village: village.into(),
        member_number: None,
    }
}

impl Fixture {
    pub(super) fn new(seed: u64) -> Self {
        let mut network = Network::new(seed);
        assert_eq!([network.add_relay(), network.add_device()], [RELAY, OFFICE]);
        network.connect(OFFICE, RELAY);
        let mut fixture = Self {
            network,
            village_id: 0,
            group_id: GroupId::default(),
        };
        let relay_id = fixture.get_user_id(RELAY);
        let village_id = fixture.call(OFFICE, |app| {
            app.create_community("五羊合作社")?;
            app.set_community_relay(relay_id, Some(&format_address(RELAY)))?;
            app.add_village(VILLAGE_NAME)
        });
        fixture.village_id = village_id;
        fixture.join_community(RELAY);
        let card = fixture.issue_card(HEAD_NAME);
        assert_eq!(fixture.scan_card(&card), HEAD);
        fixture.wait_for_enrolment(HEAD, EnrolmentState::Enrolled);
        fixture.group_id = fixture.create_group();
        fixture.open_group(fixture.group_id);
        fixture
    }

    #[track_caller]
    pub(super) fn call<T>(
        &mut self,
        node: NodeIndex,
        operation: impl FnOnce(&mut App) -> Result<T>,
    ) -> T {
        self.network.call(node, operation).unwrap()
    }

    pub(super) fn get_user_id(&mut self, node: NodeIndex) -> UserId {
        self.call(node, |app| Ok(app.get_user_id()))
    }

    fn join_community(&mut self, relay: NodeIndex) {
        let code = self.get_user_id(OFFICE).to_string();
        self.call(relay, |app| app.join_community(&code));
    }

    /// Adds a relay that serves the community without being listed. It and the first one pin each other.
    pub(super) fn add_relay(&mut self) -> NodeIndex {
        let relay = self.network.add_relay();
        self.join_community(relay);
        self.network.connect(relay, RELAY);
        self.network.connect(RELAY, relay);
        relay
    }

    pub(super) fn create_group(&mut self) -> GroupId {
        let group = NewGroup {
            name: "村民群".into(),
            ..NewGroup::default()
        };
        self.call(HEAD, |app| app.create_group(group))
    }

    pub(super) fn open_group(&mut self, group_id: GroupId) {
        let village_id = self.village_id;
        let code = self.call(HEAD, |app| app.open_group_to_cards(group_id, village_id));
        self.call(OFFICE, |app| app.add_village_group(&code));
    }

    pub(super) fn issue_cards(&mut self, rows: &[RegisterRow]) -> Vec<CardView> {
        self.call(OFFICE, |app| {
            let query = CardQuery {
                batch_id: app.issue_cards(rows)?.batch_id,
                ..CardQuery::default()
            };
            let page = PageRequest {
                limit: Some(1000),
                after: None,
            };
            Ok(app.list_cards(&query, &page)?.cards)
        })
    }

    pub(super) fn issue_card(&mut self, name: &str) -> CardView {
        self.issue_cards(&[create_row(name, VILLAGE_NAME)])
            .remove(0)
    }

    /// Returns the office's present view of `card`.
    pub(super) fn reload_card(&mut self, card: &CardView) -> CardView {
        let query = CardQuery {
            q: Some(card.card_id.to_string()),
            ..CardQuery::default()
        };
        let page = PageRequest::default();
        (self.call(OFFICE, |app| app.list_cards(&query, &page)).cards).remove(0)
    }

    /// Adds a device without a peer, which scans `card`.
    pub(super) fn scan_card(&mut self, card: &CardView) -> NodeIndex {
        let node = self.network.add_device();
        self.call(node, |app| app.enrol(card.code.as_ref().unwrap()));
        node
    }

    #[track_caller]
    pub(super) fn add_member(&mut self, card: &CardView) -> NodeIndex {
        let node = self.scan_card(card);
        self.wait_for_group_state(node, GroupState::Member);
        node
    }

    pub(super) fn link_device(&mut self, primary: NodeIndex) -> NodeIndex {
        let code = self.call(primary, |app| app.create_link_code());
        let node = self.network.add_node(AppConfig {
            identity: IdentitySource::Link(code),
            ..AppConfig::default()
        });
        self.network.connect(node, RELAY);
        node
    }

    pub(super) fn get_group_state(&mut self, node: NodeIndex) -> Option<GroupState> {
        let group_id = self.group_id;
        self.call(node, |app| {
            Ok(app.get_group(group_id).ok().map(|view| view.state))
        })
    }

    #[track_caller]
    pub(super) fn wait_for_value<T: PartialEq + Debug>(
        &mut self,
        expected: T,
        mut read_value: impl FnMut(&mut Self) -> T,
    ) {
        let deadline = self.network.get_elapsed_time() + DELIVERY_TIMEOUT;
        while read_value(self) != expected && self.network.get_elapsed_time() < deadline {
            self.network.run_for(Duration::from_millis(250));
        }
        assert_eq!(read_value(self), expected);
    }

    #[track_caller]
    pub(super) fn wait_for_group_state(&mut self, node: NodeIndex, state: GroupState) {
        self.wait_for_value(Some(state), |fixture| fixture.get_group_state(node));
    }

    #[track_caller]
    pub(super) fn wait_for_enrolment(&mut self, node: NodeIndex, state: EnrolmentState) {
        self.wait_for_value(Some(state), |fixture| {
            Some(fixture.call(node, App::get_community)?.enrolment?.state)
        });
    }

    /// Asserts that after the delivery timeout `node` is neither in the group nor on its roster.
    #[track_caller]
    pub(super) fn assert_not_admitted(&mut self, node: NodeIndex) {
        self.network.run_for(DELIVERY_TIMEOUT);
        let (user_id, group_id) = (self.get_user_id(node), self.group_id);
        let members = self.call(HEAD, |app| app.list_members(group_id));
        assert!(members.iter().all(|member| member.user_id != user_id));
        assert_ne!(self.get_group_state(node), Some(GroupState::Member));
    }

    pub(super) fn count_listed_requests(&mut self) -> usize {
        let group_id = self.group_id;
        (self.call(HEAD, |app| app.list_join_requests(group_id))).len()
    }
}
