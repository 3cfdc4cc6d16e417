//! Communities: the office, enrolment, and who is who.

use shardfeed_core::{GroupId, UserId, community::CardId};
use shardfeed_node::app::community::{
    Badge, CardList, CardPreview, CardQuery, CardState, CardUse, CardView, CommunityRelay,
    CommunityView, EnrolmentState, EnrolmentView, IssuedCards, NewOfficer, OfficerView,
    RelayListing, VillageGroup, VillageUpdate, VillageView,
};
use shardfeed_node::app::{feed::PageRequest, groups::GroupState};

use crate::{error::Result, node::Node};

#[uniffi::remote(Enum)]
enum EnrolmentState {
    WaitingForCommunity,
    Enrolled,
    WaitingForApproval,
    Withdrawn,
    Invalid,
}

#[uniffi::remote(Record)]
struct VillageGroup {
    group_id: GroupId,
    name: String,
    state: Option<GroupState>,
}

#[uniffi::remote(Record)]
struct EnrolmentView {
    card_id: CardId,
    name: Option<String>,
    village_id: u32,
    state: EnrolmentState,
    is_registered: bool,
    groups: Vec<VillageGroup>,
}

#[uniffi::remote(Record)]
struct OfficerView {
    user_id: UserId,
    name: String,
    title: String,
    village_id: Option<u32>,
}

#[uniffi::remote(Record)]
struct CommunityRelay {
    user_id: UserId,
    address: String,
}

#[uniffi::remote(Record)]
struct VillageView {
    village_id: u32,
    name: String,
    relay_ids: Vec<UserId>,
    follow_ids: Vec<UserId>,
}

#[uniffi::remote(Record)]
struct CommunityView {
    community_id: UserId,
    name: Option<String>,
    is_office: bool,
    is_forked: bool,
    officers: Vec<OfficerView>,
    relays: Vec<CommunityRelay>,
    villages: Vec<VillageView>,
    enrolment: Option<EnrolmentView>,
    relay_listing: Option<RelayListing>,
}

#[uniffi::remote(Record)]
struct NewOfficer {
    name: String,
    title: String,
    #[uniffi(default = None)]
    village_id: Option<u32>,
}

#[uniffi::remote(Record)]
struct VillageUpdate {
    #[uniffi(default = None)]
    name: Option<String>,
    #[uniffi(default = None)]
    relay_ids: Option<Vec<UserId>>,
    #[uniffi(default = None)]
    follow_ids: Option<Vec<UserId>>,
}

#[uniffi::remote(Record)]
struct IssuedCards {
    batch_id: Option<u32>,
    issued_count: u32,
    existing_count: u32,
}

#[uniffi::remote(Enum)]
enum CardState {
    Unused,
    Used,
    Contested,
    Withdrawn,
}

#[uniffi::remote(Record)]
struct CardUse {
    user_id: UserId,
    state: EnrolmentState,
}

#[uniffi::remote(Record)]
struct CardView {
    card_id: CardId,
    name: Option<String>,
    member_number: Option<String>,
    village_id: u32,
    use_limit: u32,
    state: CardState,
    uses: Vec<CardUse>,
    code: Option<String>,
}

#[uniffi::remote(Record)]
struct CardQuery {
    #[uniffi(default = None)]
    village_id: Option<u32>,
    #[uniffi(default = None)]
    batch_id: Option<u32>,
    #[uniffi(default = None)]
    state: Option<CardState>,
    #[uniffi(default = None)]
    q: Option<String>,
}

#[uniffi::remote(Record)]
struct CardList {
    cards: Vec<CardView>,
    next: Option<String>,
}

#[uniffi::remote(Record)]
struct CardPreview {
    community_id: UserId,
    name: Option<String>,
    relay_address: Option<String>,
}

#[uniffi::remote(Record)]
struct Badge {
    user_id: UserId,
    attested_name: Option<String>,
    village: Option<String>,
    officer_title: Option<String>,
    is_office: bool,
    is_admin: bool,
    is_imitation: bool,
}

/// Reads what the card or poster in `code` states, without using or verifying it.
#[uniffi::export]
fn preview_card(code: String) -> Result<CardPreview> {
    Ok(CardPreview::parse(&code)?)
}

#[uniffi::export(async_runtime = "tokio")]
impl Node {
    /// Returns the community that this user is the office of, or has enrolled in.
    async fn get_community(&self) -> Result<Option<CommunityView>> {
        Ok(self.0.get_community().await?)
    }

    /// Makes this user a community named `name`, or renames it.
    async fn create_community(&self, name: String) -> Result<()> {
        Ok(self.0.create_community(name).await?)
    }

    /// Appoints `user_id` as an officer, or removes it if `officer` is null.
    async fn set_officer(&self, user_id: UserId, officer: Option<NewOfficer>) -> Result<()> {
        Ok(self.0.set_officer(user_id, officer).await?)
    }

    /// Lists the relay whose identity is `user_id` at `address`, or removes it if that is null.
    async fn set_community_relay(&self, user_id: UserId, address: Option<String>) -> Result<()> {
        Ok(self.0.set_community_relay(user_id, address).await?)
    }

    /// Returns the id of the village `name`, which it adds if it is new.
    async fn add_village(&self, name: String) -> Result<u32> {
        Ok(self.0.add_village(name).await?)
    }

    /// Changes a village's name, relays or follows.
    async fn update_village(&self, village_id: u32, update: VillageUpdate) -> Result<()> {
        Ok(self.0.update_village(village_id, update).await?)
    }

    /// Lets the cards of a village admit their holders to a group that this user administers. Returns the
    /// code for `add_village_group`, which the office need not call for its own groups.
    async fn open_group_to_cards(&self, group_id: GroupId, village_id: u32) -> Result<String> {
        Ok(self.0.open_group_to_cards(group_id, village_id).await?)
    }

    /// Makes the members of a village join the group whose admin made `offer_code`.
    async fn add_village_group(&self, offer_code: String) -> Result<GroupId> {
        Ok(self.0.add_village_group(offer_code).await?)
    }

    /// Lists the groups that the office sends the members of a village to.
    async fn list_village_groups(&self, village_id: u32) -> Result<Vec<VillageGroup>> {
        Ok(self.0.list_village_groups(village_id).await?)
    }

    /// Stops sending the members of a village to a group. Those who have joined stay.
    async fn remove_village_group(&self, village_id: u32, group_id: GroupId) -> Result<()> {
        Ok(self.0.remove_village_group(village_id, group_id).await?)
    }

    /// Issues a card for each member in the CSV file `bytes` who has none.
    async fn import_register(&self, bytes: Vec<u8>) -> Result<IssuedCards> {
        Ok(self.0.import_register(bytes).await?)
    }

    /// Issues a poster that admits `use_limit` users to a village.
    async fn issue_poster(&self, village_id: u32, use_limit: u32) -> Result<CardView> {
        Ok(self.0.issue_poster(village_id, use_limit).await?)
    }

    /// Lists the cards that this device issued, or whose use was reported to it.
    async fn list_cards(&self, query: CardQuery, page: PageRequest) -> Result<CardList> {
        Ok(self.0.list_cards(query, page).await?)
    }

    /// Permanently withdraws a card or a poster.
    async fn withdraw_card(&self, card_id: CardId) -> Result<()> {
        Ok(self.0.withdraw_card(card_id).await?)
    }

    /// Permanently ends the memberships of `user_id`, or refuses its use of a card that was used before.
    async fn withdraw_member(&self, user_id: UserId) -> Result<()> {
        Ok(self.0.withdraw_member(user_id).await?)
    }

    /// Approves the use of a card by `user_id`. A single-use card's earlier holder is withdrawn.
    async fn approve_card_use(&self, card_id: CardId, user_id: UserId) -> Result<()> {
        Ok(self.0.approve_card_use(card_id, user_id).await?)
    }

    /// Enrols with the card or poster in `code`. It works offline.
    async fn enrol(&self, code: String) -> Result<()> {
        Ok(self.0.enrol(code).await?)
    }

    /// Forgets this user's enrolment. The user keeps its groups, follows and relays.
    async fn leave_community(&self) -> Result<()> {
        Ok(self.0.leave_community().await?)
    }

    /// Describes each of up to 1,000 `user_ids` as this user's community attests it, and marks the admins
    /// of `group_id`.
    async fn list_badges(
        &self,
        user_ids: Vec<UserId>,
        group_id: Option<GroupId>,
    ) -> Result<Vec<Badge>> {
        Ok(self.0.list_badges(user_ids, group_id).await?)
    }
}
