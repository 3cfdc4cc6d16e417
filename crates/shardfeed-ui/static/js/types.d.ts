/** The API responses that the app reads. `/openapi.json` is the full reference. */

type Child = import("preact").ComponentChildren;

interface Page<Item> {
  items: Item[];
  hasMore: boolean;
  /** Whether older entries of a timeline are still being fetched. */
  lacksHistory?: boolean;
}

/** Counts of refused topics by reason. */
type Refusals = Record<"store_full" | "author_quota" | "not_admitted" | "mirror_full", number>;

interface Peer {
  address: string;
  user_id: string | null;
  connected: boolean;
  synced: boolean;
  is_relay: boolean;
  suggested_relay: string | null;
  unreachable_relay_count: number;
  key_changed: boolean;
  source: "configured" | "saved" | "discovered" | "failover" | null;
  bytes_sent: number;
  bytes_received: number;
  last_error_code: string | null;
  version: string | null;
  must_upgrade: "peer" | "this_node" | null;
  refused_by_peer: Refusals;
  refused_from_peer: Refusals;
  admission_refusal:
    | "not_member"
    | "waiting_for_community"
    | "waiting_for_approval"
    | "withdrawn"
    | "device_removed"
    | null;
}

interface Status {
  user_id: string;
  device_id: string;
  is_relay: boolean;
  entry_count: number;
  disk_full: boolean;
  is_linked: boolean;
  is_suspended: boolean;
  is_account_missing: boolean;
  needs_recovery_phrase: boolean;
  is_removed: boolean;
  version: string;
  catch_up: {
    fetched_bytes: number;
    remaining_bytes: number;
    remaining_s: number | null;
    incomplete_group_ids: string[];
  } | null;
  incompatible_hosts: { older_count: number; newer_count: number };
  peer_address: string | null;
  peer_code: string | null;
  is_recovering: boolean;
  is_link_code_used: boolean;
  is_sync_suspended: boolean;
  relay_web_address: string | null;
  replica_bytes_max: number;
  browser_app_url?: string | null;
  peers: Peer[];
}

interface StorageStatus {
  used_bytes: number;
  store_bytes_max: number;
}

interface Entry {
  entry_id: string;
  author: string;
  author_name: string | null;
  purpose: string | null;
  group_id: string | null;
  timestamp: number;
  logical_clock: number;
  /** Written by the author: no field is guaranteed to exist or to have its conventional type. */
  content: Record<string, unknown>;
  reply_count: number;
  like_count: number;
  own_like_id: string | null;
  stored_elsewhere: boolean;
  is_receipt_withdrawn: boolean;
  lacks_file: boolean;
  forked: boolean;
  late: boolean;
  is_excerpt: boolean;
  edited_text: string | null;
  quote: Quote | null;
  mentions_everyone: boolean;
  reactions: { emoji: string; user_count: number; is_own: boolean }[];
  poll: Poll | null;
  sign_up: SignUp | null;
}

interface Quote {
  entry_id: string;
  state: "shown" | "deleted" | "hidden" | "missing";
  author: string | null;
  author_name: string | null;
  text: string | null;
  media_type: string | null;
}

interface Poll {
  options: { text: string; vote_count: number; is_own: boolean }[];
  is_multiple_choice: boolean;
  voter_count: number;
}

interface SignUp {
  row_count: number;
  own_note: string | null;
}

interface MemberResponse {
  user_id: string;
  name: string | null;
  emoji: string | null;
  option_indexes: number[];
  note: string | null;
  is_confirmed: boolean;
}

interface Announcement {
  message: Entry;
  confirmation_count: number;
  is_confirmed: boolean;
}

interface PostThread {
  ancestors: Entry[];
  entry: Entry | null;
  replies: Entry[];
  is_truncated: boolean;
}

interface Attachment {
  blob_id: string;
  name: string;
  media_type: string;
  size: number;
  width: number;
  height: number;
  duration_s: number;
  /** The Base64 of 5 x 5 RGB pixels. */
  preview: string;
  /** Marks the full-size version of the picture before it. */
  is_original: boolean;
  is_preview: boolean;
}

/** A file to send, and the fields that its attachment gets. */
interface PrefetchStatus {
  wifi_only: boolean;
  daily_bytes_max: number;
  network: "wifi" | "mobile" | "data_saver";
  daily_bytes_used: number;
  pending_file_count: number;
}

interface OutgoingFile {
  /** Identifies a file of a draft across pages. */
  id?: string;
  file: File;
  details?: Partial<Attachment>;
}

interface Profile {
  user_id: string;
  name: string | null;
  about: string | null;
}

interface UserLabel {
  user_id: string;
  remark: string | null;
  nickname: string | null;
  name: string | null;
  photo: string | null;
  is_ambiguous: boolean;
}

interface MessageReport {
  report_id: string;
  reporter: string;
  reporter_name: string | null;
  reason: string;
  timestamp: number;
  message: Quote;
  is_edited: boolean;
}

interface ChatFileUsage {
  group_id: string;
  file_count: number;
  file_bytes: number;
  last_copy_count: number;
  last_copy_bytes: number;
}

interface Person extends Profile {
  is_followed?: boolean;
  shares_group?: boolean;
}

interface PeopleList {
  people: Person[];
  includes_relay: boolean;
}

interface UserNotification {
  kind: "reply" | "like" | "follow";
  user_id: string;
  name: string | null;
  entry_id: string | null;
  entry: Entry | null;
  timestamp: number;
  is_unread: boolean;
}

interface Group {
  group_id: string;
  name: string;
  state: "invited" | "joining" | "member" | "left" | "excluded";
  member_count: number;
  can_invite: boolean;
  can_post: boolean;
  is_hidden: boolean;
  mute_reason: string | null;
  is_partner_blocked: boolean;
  only_admins_post: boolean;
  awaits_confirmation: boolean;
  is_deleted: boolean;
  is_departure_unverified: boolean;
  undecided_count: number;
  mirror_ids: string[];
  role: Member["role"] | null;
  direct_user_id: string | null;
  partner_state: "invited" | "member" | "left" | null;
  refusal: "declined" | "link_invalid" | null;
  refused_members: { user_id: string; reason: "user_removed" | "device_removed" }[];
  inviter: string | null;
  inviter_name: string | null;
  waiting_for: "approval" | "admission" | "key" | "history" | "delivery" | null;
}

interface Chat extends Group {
  last_message: Entry | null;
  unread_count: number;
  last_activity_ms: number;
  request_count: number;
  report_count: number;
  first_unread_entry_id: string | null;
  is_from_stranger: boolean;
  is_muted: boolean;
  is_pinned: boolean;
  is_archived: boolean;
}

interface Alert {
  alert_id: string;
  kind: "message" | "mention" | "invitation" | "urgent_notice";
  group_id: string | null;
  unread_count: number;
  is_new: boolean;
  is_silent: boolean;
  preview: {
    group_name: string | null;
    user_name: string | null;
    is_imitation: boolean;
    notice: OfficialPost | null;
    entry: Entry | null;
    edited_text: string | null;
  } | null;
}

interface AlertList {
  alerts: Alert[];
  withdrawn_ids: string[];
  is_snapshot: boolean;
  cursor: string;
}

interface GroupEvent {
  kind: string;
  previous_name: string | null;
  user_id: string;
  author: string;
  name: string | null;
  logical_clock: number;
}

type EnrolmentState =
  "waiting_for_community" | "enrolled" | "waiting_for_approval" | "withdrawn" | "invalid";

interface VillageGroup {
  group_id: string;
  name: string;
  state: Group["state"] | null;
}

interface Enrolment {
  card_id: string;
  name: string | null;
  village_id: number;
  state: EnrolmentState;
  groups: VillageGroup[];
}

interface Village {
  village_id: number;
  name: string;
  relay_ids: string[];
  follow_ids: string[];
}

interface Community {
  name: string | null;
  is_office: boolean;
  is_forked: boolean;
  officers: { user_id: string; name: string; title: string; village_id: number | null }[];
  relays: { user_id: string; address: string }[];
  villages: Village[];
  enrolment: Enrolment | null;
}

interface OfficialPost {
  entry_id: string;
  kind: "post" | "warning" | "expired_warning" | "ended_warning" | "all_clear";
  author: string;
  author_name: string;
  author_title: string | null;
  text: string;
  issued_at: number;
  expires_at: number | null;
  ended_at: number | null;
  is_forked: boolean;
  is_read: boolean;
}

interface OfficialChannel {
  village_id: number | null;
  name: string;
  can_post: boolean;
  unread_count: number;
  last_post: OfficialPost | null;
}

interface RelayStatus {
  version: string;
  used_bytes: number;
  budget_bytes: number;
  is_disk_full: boolean;
  certificate_expires_at: number | null;
  device_count: number;
  sent_bytes_per_s: number;
  received_bytes_per_s: number;
  is_overloaded: boolean;
  is_closed: boolean;
  refused_for_space_count: number;
  refused_by_policy_count: number;
  mirror_group_count: number;
  awaited_groups: AwaitedGroup[];
}

interface AwaitedGroup {
  user_id: string;
  user_name: string | null;
  is_own_devices: boolean;
  member_count: number;
}

interface RelayOverview {
  user_id: string;
  address: string | null;
  status: RelayStatus | null;
  last_contact_at: number | null;
  is_silent: boolean;
  retirement:
    | "waiting_for_report"
    | "waiting_for_successor"
    | "waiting_for_groups"
    | "waiting_for_devices"
    | "safe_to_unplug"
    | null;
}

interface CardPreview {
  name: string | null;
  relay_address: string | null;
}

interface MemberCard {
  card_id: string;
  name: string | null;
  member_number: string | null;
  village_id: number;
  use_limit: number;
  state: "unused" | "used" | "contested" | "withdrawn";
  uses: { user_id: string; state: EnrolmentState }[];
}

interface Badge {
  user_id: string;
  attested_name: string | null;
  village: string | null;
  officer_title: string | null;
  is_office: boolean;
  is_admin: boolean;
  is_imitation: boolean;
}

interface Member {
  user_id: string;
  name: string | null;
  role: "admin" | "member" | "mirror";
  is_invited: boolean;
  is_poster: boolean;
  nickname: string | null;
  remark: string | null;
  mute_reason: string | null;
  mirror_state: "pending" | "active" | "full" | "refused" | "unreachable" | null;
}

interface Device {
  device_id: string;
  name: string | null;
  state: "live" | "suspended" | "retired" | "revoked";
  is_primary: boolean;
  is_local: boolean;
  linked_by: string | null;
  needs_review: boolean;
  is_replaced: boolean;
  last_active: number | null;
}

interface Relay {
  user_id: string;
  address: string;
}

interface Mirror {
  user_id: string;
  address: string | null;
  health: "available" | "checking" | "unknown" | "unreachable" | "replaced";
  is_default: boolean;
  administered_count: number;
  replacement: Relay | null;
  other_mirror: Relay | null;
}

interface MirrorOverview {
  mirrors: Mirror[];
  suggested: Relay[];
  unmirrored_group_ids: string[];
}

interface HostedGroup extends Pick<Group, "group_id" | "state" | "member_count"> {
  requester_id: string;
  requester_name: string | null;
  size_bytes: number;
  requester_bytes: number;
}
