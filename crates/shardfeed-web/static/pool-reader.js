/** Reads a file of the pool while SQLite has it open, which sqlite-wasm-vfs does not offer. */

import { HEADER_BYTES } from "./pool-repair.js";

/** @type {Set<FileSystemSyncAccessHandle>} */
const handles = new Set();

/** Records the handles that are created from now on. A file can have only one, so the pool's are shared. */
export function recordAccessHandles() {
  const { prototype } = FileSystemFileHandle;
  const createHandle = prototype.createSyncAccessHandle;
  prototype.createSyncAccessHandle = async function () {
    const handle = await createHandle.call(this);
    handles.add(handle);
    return handle;
  };
}

/** @type {Host["readFilePrefix"]} */
export function readFilePrefix(name, byteCount) {
  const expectedName = new TextEncoder().encode(`${name}\0`);
  for (const handle of handles) {
    const bytes = new Uint8Array(HEADER_BYTES + byteCount);
    try {
      const length = handle.read(bytes, { at: 0 });
      if (expectedName.every((byte, index) => bytes[index] === byte))
        return bytes.subarray(HEADER_BYTES, length);
    } catch {
      // The handle is closed, or its file is unreadable.
    }
  }
  return new Uint8Array();
}
