/**
 * A file that names the store's last commit. It is written after that commit is durable and before a peer
 * learns of it, so it tells a damaged commit from one that a closing tab interrupted.
 */

const RECORD_NAME = "commit.record";

/** Without space for the file, the record is empty and `save` does nothing. */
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
  const bytes = new Uint8Array(handle?.getSize() ?? 0);
  handle?.read(bytes, { at: 0 });
  return {
    bytes,
    /**
     * It does not flush, because a record that is behind the store is valid.
     * @param {Uint8Array} record
     */
    save(record) {
      try {
        handle?.write(record, { at: 0 });
      } catch (error) {
        console.warn("cannot save the commit record", error);
      }
    },
  };
}
