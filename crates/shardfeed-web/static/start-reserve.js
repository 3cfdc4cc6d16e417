/**
 * Disk space that lets the node start on a full disk. Firefox writes to its own metadata before it opens or
 * removes a file of the origin, but deletes an IndexedDB database without free space.
 */

/** Each failed start releases one part, so that others remain if the freed space is taken. */
const PART_COUNT = 8;
const PART_BYTES = 256 * 1024;
const RANDOM_BYTES = 65_536;

let releaseCount = 0;

/** @param {number} index */
function formatPartName(index) {
  return `shardfeed.reserve.${index}`;
}

/** Creates the missing parts for which there is space. */
export function createStartReserve() {
  if (!navigator.userAgent.includes("Firefox/")) return;
  for (let index = 0; index < PART_COUNT; index++) {
    const opening = indexedDB.open(formatPartName(index));
    opening.onupgradeneeded = () => {
      // A file system may compress zeros.
      const chunks = Array.from({ length: PART_BYTES / RANDOM_BYTES }, () =>
        crypto.getRandomValues(new Uint8Array(RANDOM_BYTES)),
      );
      opening.result.createObjectStore("reserve").put(new Blob(chunks), 0);
    };
    opening.onsuccess = () => opening.result.close();
    opening.onerror = (event) => event.preventDefault();
  }
}

/** Deletes the next part. */
export function releaseStartReserve() {
  indexedDB.deleteDatabase(formatPartName(releaseCount++ % PART_COUNT));
}
