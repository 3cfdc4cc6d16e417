/** The API responses that the app reads. `/openapi.json` is the full reference. */

interface Peer {
  address: string;
  connected: boolean;
  synced: boolean;
  is_relay: boolean;
  source: "configured" | "saved" | "discovered" | null;
  bytes_sent: number;
  bytes_received: number;
  last_error: string | null;
}

interface Status {
  user_id: string;
  device_id: string;
  is_relay: boolean;
  entry_count: number;
  log_count: number;
  store_bytes: number;
  disk_full: boolean;
  is_linked: boolean;
  peer_address: string;
  peers: Peer[];
}

interface Entry {
  entry_id: string;
  author: string;
  author_name: string | null;
  group_id: string | null;
  timestamp: number;
  /** Written by the author: no field is guaranteed to exist or to have its conventional type. */
  content: Record<string, unknown>;
  reply_count: number;
  like_count: number;
  own_like_id: string | null;
  stored_elsewhere: boolean;
  forked: boolean;
}

interface Attachment {
  blob_id: string;
  name: string;
  media_type: string;
  size: number;
}

interface Group {
  group_id: string;
  name: string;
  state: "invited" | "joining" | "member" | "left" | "excluded";
  member_count: number;
  can_invite: boolean;
  mirror_count: number;
  role: Member["role"] | null;
  direct_user_id: string | null;
  inviter: string | null;
}

interface Member {
  user_id: string;
  role: "admin" | "member" | "mirror";
}

interface Device {
  device_id: string;
  name: string | null;
  state: "live" | "retired" | "revoked";
  is_primary: boolean;
  needs_review: boolean;
}

/** A screen. Its forms are created once; `refresh` reloads its data after every event. */
interface View {
  title: string | Node;
  children: import("./dom.js").Child[];
  footer?: Node;
  /** The target of the back button. */
  parentHash?: string;
  refresh(): Promise<unknown>;
}
