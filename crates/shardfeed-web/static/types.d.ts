interface CommitRecordFile {
  readCommitRecord(): Uint8Array;
  /** Overwrites the start of the file. */
  writeCommitRecord(content: Uint8Array, mustSync: boolean): void;
}

interface Sockets {
  /** Opens a socket, which reports to the `Device`. */
  dialLink(link: bigint, address: string, key: string | undefined): void;
  /** Completes `Device.openNearbyLink`. Without a `link`, the engine has refused the stream. */
  attachLink(link: bigint | undefined, streamName: string): void;
  /** Passes one step of a relay's introduction to the page. */
  handleSignal(
    relayLink: bigint,
    id: number,
    kind: SignalCommand["kind"],
    description: string,
  ): void;
  sendBytes(link: bigint, bytes: Uint8Array<ArrayBuffer>): void;
  /** Closes a socket without a further report. */
  closeLink(link: bigint): void;
}

/** What the engine's driver needs from its worker. */
interface Host extends CommitRecordFile, Sockets {
  /** Resolves after the delay. The promise of the previous call resolves at once. */
  resetTimer(delayMs: number): Promise<void>;
  /** Resolves after the tasks that are already queued. */
  yieldTask(): Promise<void>;
  /** Makes the page replace the worker. */
  reportFailure(message: string): void;
  /** Returns up to `byteCount` bytes of the pool's file `name`, or none if it is unreadable. */
  readFilePrefix(name: string, byteCount: number): Uint8Array;
}

/** One request and its response. Headers are names and values in turn. */
interface Exchange {
  method: string;
  target: string;
  headers: string[];
  bodySize: number;
  /** Resolves if the page no longer wants the response. */
  cancellation: Promise<void>;
  readBody(offset: number): Promise<ArrayBuffer>;
  sendHead(status: number, headers: string[]): void;
  /** Resolves when there is room for another chunk. */
  sendChunk(bytes: Uint8Array<ArrayBuffer>): Promise<void>;
}

interface Device {
  serveExchange(exchange: Exchange): Promise<void>;
  handleOpen(link: bigint): void;
  handleBytes(link: bigint, bytes: Uint8Array): void;
  handleClose(link: bigint, reason: string): void;
  sendSignal(relayLink: bigint, id: number, isOffer: boolean, description: string): void;
  openNearbyLink(streamName: string, isInitiator: boolean): void;
  handleNetworkChange(): void;
  saveCheckpoints(): void;
}

/** The module that `scripts/build-browser-engine` generates. */
interface EngineModule {
  default(options: { module_or_path: WebAssembly.Module }): Promise<unknown>;
  startDevice(host: Host, relayAddress: string): Promise<Device>;
}

/** From the worker that holds the lock to all pages. */
interface NodeAnnouncement {
  /** Empty while the node starts. */
  nodeId: string;
  /** How much of the engine a slow download has fetched, from 0 to 1. */
  downloadShare?: number;
}

interface RequestMessage {
  type: "request";
  pageId: string;
  /** The worker that the page believes to run the node. Any other ignores the request. */
  nodeId: string;
  requestId: string;
  method: string;
  target: string;
  headers: string[];
  body: Blob;
}

/** From a page to the worker that runs the node. */
type PageMessage =
  | RequestMessage
  | { type: "hello" | "network" | "hidden" }
  | { type: "pull" | "cancel"; requestId: string };

/** From that worker to one page. */
type ResponseMessage = { requestId: string } & (
  | { type: "head"; status: number; headers: string[] }
  | { type: "chunk"; bytes: Uint8Array<ArrayBuffer> }
  | { type: "end" }
  | { type: "error"; message: string }
);

/** From that worker to the page that started it: one step of an introduction. */
interface SignalCommand {
  type: "signal";
  relayLink: bigint;
  id: number;
  kind: "invite" | "offer" | "answer";
  description: string;
}

/** The same for a dial of the native node at `address`, which is `IP:PORT`. */
interface DialCommand {
  type: "dial";
  streamName: string;
  address: string;
  /** The node's peer key, if it is known. */
  key?: string;
}

/** Between that worker and the page that holds a WebRTC stream. Only the page sends `open`. */
type StreamMessage = Uint8Array<ArrayBuffer> | "open" | "close";

/** From a page to that worker: an open stream to a device on the LAN, or an offer or answer. */
type WebRtcMessage =
  | { type: "nearby"; streamName: string; isInitiator: boolean }
  | { type: "signal"; relayLink: bigint; id: number; isOffer: boolean; description: string };
