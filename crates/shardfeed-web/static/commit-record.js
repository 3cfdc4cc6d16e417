/** The file in which the store records its last commit, to tell a damaged one from an interrupted one. */

const RECORD_NAME = "commit.record";
/** Set aside after the first write, so that the record can grow on a full disk. */
const RESERVED_BYTES = 4096;

/**
 * Without space for the file, the record is empty and is never written.
 * @returns {Promise<CommitRecordFile>}
 */
export async function openCommitRecord() {
  const directory = await navigator.storage.getDirectory();
  const handle = await directory
    .getFileHandle(RECORD_NAME, { create: true })
    .then((file) => file.createSyncAccessHandle())
    .catch((error) => {
      // The previous worker still has the file, so the page must start this one again.
      if (error.name === "NoModificationAllowedError") throw error;
      console.warn("cannot open the commit record", error);
    });
  return {
    readCommitRecord() {
      const bytes = new Uint8Array(handle?.getSize() ?? 0);
      handle?.read(bytes, { at: 0 });
      return bytes;
    },
    writeCommitRecord(content, mustSync) {
      try {
        handle?.write(content, { at: 0 });
        if (mustSync) handle?.flush();
        if (handle && handle.getSize() < RESERVED_BYTES) handle.truncate(RESERVED_BYTES);
      } catch (error) {
        console.warn("cannot write the commit record", error);
      }
    },
  };
}
