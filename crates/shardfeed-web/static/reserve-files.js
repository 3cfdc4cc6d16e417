/** Uses and refills the reserve of `start-reserve.js` in the worker. Only Firefox needs it. */

import { PART_BYTES, PART_NAMES, readStartReserve } from "./start-reserve.js";

/** A part is kept only if this much more is free, so it never takes the last free space. */
const MARGIN_BYTES = 512 * 1024;
/** The most that `getRandomValues` fills. */
const RANDOM_BYTES = 65_536;
/** Release 0.4.0 kept the reserve in IndexedDB. */
const LEGACY_DATABASE_PREFIX = "shardfeed.reserve.";

const createAccessHandle = FileSystemFileHandle.prototype.createSyncAccessHandle;

/** Deletes the last part, which the page would release last. Returns whether there was one. */
async function deleteLastPart() {
  const { directory, partNames } = await readStartReserve();
  const name = partNames.at(-1);
  // Firefox deletes the content first, so the space is free even if it then fails to update its metadata.
  if (name) await directory.removeEntry(name).catch(console.warn);
  return name !== undefined;
}

/**
 * Makes each opening of a file that fails repeat at once with space from the reserve. Other programs
 * would take that space before a new worker had loaded the engine.
 */
export function retryOpeningsWithReserve() {
  FileSystemFileHandle.prototype.createSyncAccessHandle = function () {
    return createAccessHandle.call(this).catch(async (error) => {
      const isLocked = error.name === "NoModificationAllowedError";
      if (isLocked || !(await deleteLastPart())) throw error;
      return createAccessHandle.call(this);
    });
  };
}

/** @param {FileSystemFileHandle} file */
async function writePart(file) {
  const handle = await createAccessHandle.call(file);
  const chunk = new Uint8Array(RANDOM_BYTES);
  try {
    for (let at = 0; at < PART_BYTES + MARGIN_BYTES; at += RANDOM_BYTES) {
      // A file system may compress zeros.
      if (handle.write(crypto.getRandomValues(chunk), { at }) < RANDOM_BYTES)
        throw new Error(`${file.name} has no space at offset ${at}`);
    }
  } catch (error) {
    // The handle stays open until the worker stops, because its close needs free space too.
    handle.truncate(0);
    throw error;
  }
  handle.truncate(PART_BYTES);
  handle.close();
}

/** Creates the missing parts for which there is space. */
export async function refillStartReserve() {
  try {
    const { directory, partNames } = await readStartReserve();
    for (const name of PART_NAMES.filter((name) => !partNames.includes(name)))
      await writePart(await directory.getFileHandle(name, { create: true }));
  } catch (error) {
    console.info("cannot refill the reserve", error);
  }
}

export async function deleteLegacyReserve() {
  for (const { name } of (await indexedDB.databases?.().catch(() => [])) ?? [])
    if (name?.startsWith(LEGACY_DATABASE_PREFIX)) indexedDB.deleteDatabase(name);
}
