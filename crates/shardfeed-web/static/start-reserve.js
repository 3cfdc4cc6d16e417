/**
 * Disk space that lets the node start and stop on a full disk. Firefox writes to its own metadata when it opens or
 * closes a file of the origin, but deletes an IndexedDB database without free space. After a failure to
 * record a close, it opens no file of the origin until the browser restarts.
 */

/** Each stop releases one part, so that others remain if the freed space is taken. */
const PART_COUNT = 8;
const PART_BYTES = 256 * 1024;
const RANDOM_BYTES = 65_536;
/** Parts are created only while this database exists, so they never take the last free space. */
const MARGIN_NAME = "shardfeed.reserve.margin";
const MARGIN_BYTES = 2 * PART_BYTES;
const PART_NAMES = Array.from({ length: PART_COUNT }, (_, index) => `shardfeed.reserve.${index}`);

export const isFirefox = navigator.userAgent.includes("Firefox/");
/** The parts that exist, or that may exist if the browser cannot list them. */
let partNames = [...PART_NAMES];

async function listParts() {
  const databases = await indexedDB.databases?.().catch(() => undefined);
  return databases && PART_NAMES.filter((name) => databases.some((info) => info.name === name));
}

/**
 * Resolves to whether the database `name` exists afterwards.
 * @param {string} name
 * @param {number} byteCount
 * @returns {Promise<boolean>}
 */
function createDatabase(name, byteCount) {
  return new Promise((resolve) => {
    const opening = indexedDB.open(name);
    opening.onupgradeneeded = () => {
      // A file system may compress zeros.
      const chunks = Array.from({ length: byteCount / RANDOM_BYTES }, () =>
        crypto.getRandomValues(new Uint8Array(RANDOM_BYTES)),
      );
      opening.result.createObjectStore("reserve").put(new Blob(chunks), 0);
    };
    opening.onsuccess = () => {
      opening.result.close();
      resolve(true);
    };
    opening.onerror = (event) => {
      event.preventDefault();
      indexedDB.deleteDatabase(name);
      resolve(false);
    };
  });
}

/** Finds the parts that `releaseStartReserve` can delete. */
export async function loadStartReserve() {
  if (isFirefox) partNames = (await listParts()) ?? partNames;
}

/** Creates the missing parts for which there is space. */
export async function createStartReserve() {
  if (!isFirefox) return;
  const existingNames = (await listParts()) ?? [];
  const missingNames = PART_NAMES.filter((name) => !existingNames.includes(name));
  if (missingNames.length > 0 && (await createDatabase(MARGIN_NAME, MARGIN_BYTES))) {
    for (const name of missingNames) {
      if (!(await createDatabase(name, PART_BYTES))) break;
      partNames = [...new Set([...partNames, name])].sort();
    }
    indexedDB.deleteDatabase(MARGIN_NAME);
  }
}

/** Starts to delete one part. */
export function releaseStartReserve() {
  const name = partNames.shift();
  if (name) indexedDB.deleteDatabase(name);
}

/**
 * Deletes the last part, which the page would release last. Resolves to whether that has freed space.
 * @returns {Promise<boolean>}
 */
export async function deleteLastReservePart() {
  const name = (await listParts())?.at(-1);
  if (!name) return false;
  return new Promise((resolve) => {
    const deletion = indexedDB.deleteDatabase(name);
    deletion.onsuccess = () => resolve(true);
    deletion.onerror = deletion.onblocked = () => resolve(false);
  });
}
