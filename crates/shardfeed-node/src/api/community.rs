//! Communities: the office, enrolment, and who is who.

use shardfeed_core::community::CardId;
use shardfeed_core::{GroupId, UserId};

use crate::app::community::{
    Badge, CardList, CardQuery, CardView, CommunityView, IssuedCards, NewOfficer, VillageGroup,
    VillageUpdate, parse_register,
};
use crate::app::feed::PageRequest;
use crate::handle::run_blocking;
use crate::{Error, Node, Result};

impl Node {
    /// Returns the community that this user is the office of, or has enrolled in.
    pub async fn get_community(&self) -> Result<Option<CommunityView>> {
        self.call(|app| app.get_community()).await
    }

    /// Makes this user a community named `name`, or renames it.
    pub async fn create_community(&self, name: String) -> Result<()> {
        self.call(move |app| app.create_community(&name)).await
    }

    /// Appoints `user_id` as an officer, or removes it if `officer` is `None`.
    pub async fn set_officer(&self, user_id: UserId, officer: Option<NewOfficer>) -> Result<()> {
        self.call(move |app| app.set_officer(user_id, officer))
            .await
    }

    /// Lists the relay whose identity is `user_id` at `address`, or removes it if that is `None`.
    pub async fn set_community_relay(
        &self,
        user_id: UserId,
        address: Option<String>,
    ) -> Result<()> {
        self.call(move |app| app.set_community_relay(user_id, address.as_deref()))
            .await
    }

    /// Returns the id of the village `name`, which it adds if it is new.
    pub async fn add_village(&self, name: String) -> Result<u32> {
        self.call(move |app| app.add_village(&name)).await
    }

    /// Changes a village's name, relays or follows.
    pub async fn update_village(&self, village_id: u32, update: VillageUpdate) -> Result<()> {
        self.call(move |app| app.update_village(village_id, update))
            .await
    }

    /// Lets the cards of a village admit their holders to a group that this user administers. Returns the
    /// code for [`Self::add_village_group`], which the office need not call for its own groups.
    pub async fn open_group_to_cards(&self, group_id: GroupId, village_id: u32) -> Result<String> {
        self.call(move |app| app.open_group_to_cards(group_id, village_id))
            .await
    }

    /// Makes the members of a village join the group whose admin made `offer_code`.
    pub async fn add_village_group(&self, offer_code: String) -> Result<GroupId> {
        self.call(move |app| app.add_village_group(&offer_code))
            .await
    }

    /// Lists the groups that the office sends the members of a village to.
    pub async fn list_village_groups(&self, village_id: u32) -> Result<Vec<VillageGroup>> {
        self.call(move |app| app.list_village_groups(village_id))
            .await
    }

    /// Stops sending the members of a village to a group. Those who have joined stay.
    pub async fn remove_village_group(&self, village_id: u32, group_id: GroupId) -> Result<()> {
        self.call(move |app| app.remove_village_group(village_id, group_id))
            .await
    }

    /// Issues a card for each member in the CSV file `bytes` who has none.
    pub async fn import_register(&self, bytes: Vec<u8>) -> Result<IssuedCards> {
        let rows = run_blocking(move || parse_register(&bytes)).await;
        let rows = rows.ok_or(Error::Stopped)??;
        self.call(move |app| app.issue_cards(&rows)).await
    }

    /// Issues a poster that admits `use_limit` users to a village.
    pub async fn issue_poster(&self, village_id: u32, use_limit: u32) -> Result<CardView> {
        self.call(move |app| app.issue_poster(village_id, use_limit))
            .await
    }

    /// Lists the cards that this device issued, or whose use was reported to it.
    pub async fn list_cards(&self, query: CardQuery, page: PageRequest) -> Result<CardList> {
        self.call(move |app| app.list_cards(&query, &page)).await
    }

    /// Permanently withdraws a card or a poster.
    pub async fn withdraw_card(&self, card_id: CardId) -> Result<()> {
        self.call(move |app| app.withdraw_card(card_id)).await
    }

    /// Permanently ends the memberships of `user_id`, or refuses its use of a card that was used before.
    pub async fn withdraw_member(&self, user_id: UserId) -> Result<()> {
        self.call(move |app| app.withdraw_member(user_id)).await
    }

    /// Approves the use of a card by `user_id`. A single-use card's earlier holder is withdrawn.
    pub async fn approve_card_use(&self, card_id: CardId, user_id: UserId) -> Result<()> {
        self.call(move |app| app.approve_card_use(card_id, user_id))
            .await
    }

    /// Enrols with the card or poster in `code`. It works offline.
    pub async fn enrol(&self, code: String) -> Result<()> {
        self.call(move |app| app.enrol(&code)).await
    }

    /// Forgets this user's enrolment. The user keeps its groups, follows and relays.
    pub async fn leave_community(&self) -> Result<()> {
        self.call(|app| app.leave_community()).await
    }

    /// Describes each of up to 1,000 `user_ids` as this user's community attests it, and marks the admins
    /// of `group_id`.
    pub async fn list_badges(
        &self,
        user_ids: Vec<UserId>,
        group_id: Option<GroupId>,
    ) -> Result<Vec<Badge>> {
        self.call(move |app| app.list_badges(&user_ids, group_id))
            .await
    }
}
