/**
 * Repairs the headers with which sqlite-wasm-vfs names the files of its pool. The library refuses the
 * whole pool for one invalid header, and truncates a file whose header is zeroed.
 */

export const HEADER_BYTES = 4096;
const NAME_BYTES = 512;
const SAMPLE_BYTES = 8192;
const NAME_PATTERN =
  /^((store|blobs|keys)\.sqlite(\.reserve|\.salvage)?|damaged\.(marker|sqlite|wal))(-wal|-journal)?\0+$/;
/** SQLite's open flags for the type of a file, and `SQLITE_OPEN_DELETEONCLOSE`. */
const FLAGS = { database: 0x100, journal: 0x800, wal: 0x8_0000, mask: 0x8_7f08 };
const WAL_MAGIC = 0x377f_0682;
const STORE_PAGE_BYTES = 2048;
const BLOB_PAGE_BYTES = 16_384;

const decoder = new TextDecoder("latin1");

/** @param {string} name */
function getTypeFlag(name) {
  if (name.endsWith("wal")) return FLAGS.wal;
  return name.endsWith("-journal") ? FLAGS.journal : FLAGS.database;
}

/**
 * Returns the name of the file that starts with `bytes`, or an empty string if it need not be kept.
 * @param {Uint8Array} bytes
 */
function inferName(bytes) {
  if (bytes.length < 100) return "";
  const [view, text] = [new DataView(bytes.buffer, bytes.byteOffset), decoder.decode(bytes)];
  if ((view.getUint32(0) & ~1) === WAL_MAGIC)
    return view.getUint32(8) === BLOB_PAGE_BYTES ? "blobs.sqlite-wal" : "store.sqlite-wal";
  if (!text.startsWith("SQLite format 3\0")) return "";
  const [pageBytes, userVersion] = [view.getUint16(16), view.getUint32(60)];
  if (userVersion > 0 || pageBytes === STORE_PAGE_BYTES) return "store.sqlite";
  if (pageBytes === BLOB_PAGE_BYTES) return "blobs.sqlite";
  return text.includes("key_copy") ? "keys.sqlite" : "";
}

/** @param {FileSystemFileHandle} handle */
async function readSlot(handle) {
  const file = await handle.getFile();
  const bytes = new Uint8Array(await file.slice(0, HEADER_BYTES + SAMPLE_BYTES).arrayBuffer());
  const text = decoder.decode(bytes.subarray(0, NAME_BYTES));
  // SQLite would take an empty store for a new one, and delete its WAL.
  const hasHeader = bytes.length >= HEADER_BYTES + Number(text.startsWith("store.sqlite\0"));
  const name = hasHeader && NAME_PATTERN.test(text) ? text.replaceAll("\0", "") : "";
  const isValid = name
    ? (new DataView(bytes.buffer).getUint32(NAME_BYTES) & FLAGS.mask) === getTypeFlag(name)
    : bytes.length <= HEADER_BYTES && bytes.every((byte) => byte === 0);
  return { handle, name, isValid, content: bytes.subarray(HEADER_BYTES) };
}

/**
 * @param {FileSystemFileHandle} file
 * @param {string} name An empty one frees the file.
 */
async function writeHeader(file, name) {
  const header = new Uint8Array(HEADER_BYTES);
  header.set(new TextEncoder().encode(name));
  new DataView(header.buffer).setUint32(NAME_BYTES, name ? getTypeFlag(name) : 0);
  const handle = await file.createSyncAccessHandle();
  try {
    handle.write(header, { at: 0 });
    handle.flush();
  } finally {
    handle.close();
  }
}

/** Gives each file with an invalid header the name that its content shows, unless another has it. */
export async function repairPool() {
  let directory = await navigator.storage.getDirectory();
  for (const name of [".opfs-sahpool", ".opaque"])
    directory = await directory.getDirectoryHandle(name, { create: true });
  const slots = [];
  for await (const handle of directory.values())
    if (handle instanceof FileSystemFileHandle) slots.push(await readSlot(handle));
  const usedNames = new Set(slots.filter((slot) => slot.isValid).map((slot) => slot.name));
  for (const slot of slots.filter(({ isValid }) => !isValid)) {
    const name = slot.name || inferName(slot.content);
    console.warn("repairing the header of a pool file", name);
    await writeHeader(slot.handle, usedNames.has(name) ? "" : name);
    usedNames.add(name);
  }
}
