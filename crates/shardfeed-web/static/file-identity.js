/**
 * Detects that the origin's files are a copy, whose original may have written further entries. A
 * browser exposes no inode, so this relies on the modification time of a file that is never written.
 */

const MARKER_NAME = "identity";
const RECORD_NAME = "identity.time";
/** Browsers that resist fingerprinting round times differently in each session. */
const TOLERANCE_MS = 200;

/** Returns an empty string for the original files, and another value for each copy. */
export async function readFileIdentity() {
  try {
    const directory = await navigator.storage.getDirectory();
    const marker = await directory.getFileHandle(MARKER_NAME, { create: true });
    const record = await directory.getFileHandle(RECORD_NAME, { create: true });
    const { lastModified } = await marker.getFile();
    const recordedTime = Number(await (await record.getFile()).text());
    if (!recordedTime) await writeText(record, String(lastModified));
    if (!recordedTime || Math.abs(lastModified - recordedTime) <= TOLERANCE_MS) return "";
    // A browser that does not know the time reports the current one.
    await new Promise((resolve) => setTimeout(resolve, TOLERANCE_MS));
    return (await marker.getFile()).lastModified === lastModified
      ? String(Math.round(lastModified / 1000))
      : "";
  } catch (error) {
    console.warn("cannot read the identity of the files", error);
    return "";
  }
}

/**
 * @param {FileSystemFileHandle} file
 * @param {string} text
 */
async function writeText(file, text) {
  const handle = await file.createSyncAccessHandle();
  try {
    handle.write(new TextEncoder().encode(text));
    handle.flush();
  } finally {
    handle.close();
  }
}
