/**
 * Disk space that lets the node start and stop on a full disk. Firefox writes to its own metadata when it opens or
 * closes a file of the origin. After a failure to record a close, it opens no file of the origin until the browser
 * restarts. The parts are files of the origin too, because Firefox runs their deletion and the closes on one queue.
 */

/** Each start and each stop may release one part, so that others remain if the freed space is taken. */
const PART_COUNT = 8;
export const PART_BYTES = 512 * 1024;
export const PART_NAMES = Array.from({ length: PART_COUNT }, (_, index) => `reserve.${index}`);

export const isFirefox = navigator.userAgent.includes("Firefox/");
/** @type {{directory: FileSystemDirectoryHandle, partNames: string[]} | undefined} */
let reserve;

/** Returns the origin's root directory, and the names of the complete parts in it. */
export async function readStartReserve() {
  const directory = await navigator.storage.getDirectory();
  const partNames = [];
  for (const name of PART_NAMES) {
    const handle = await directory.getFileHandle(name).catch(() => undefined);
    const file = await handle?.getFile().catch(() => undefined);
    if (file?.size === PART_BYTES) partNames.push(name);
  }
  return { directory, partNames };
}

/** Finds the parts that `releaseStartReserve` can delete. */
export async function loadStartReserve() {
  if (isFirefox) reserve = await readStartReserve().catch(() => reserve);
}

/** Requests the deletion of the first part before it returns. */
export function releaseStartReserve() {
  const name = reserve?.partNames.shift();
  if (name) reserve?.directory.removeEntry(name).catch(console.warn);
}
