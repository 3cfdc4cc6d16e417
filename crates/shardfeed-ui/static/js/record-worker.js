/** A worker that reads records of the draft store. `record-reader.js` says why. */

/**
 * @param {IDBRequest} request
 * @returns {Promise<any>}
 */
function waitForRequest(request) {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

addEventListener("message", async ({ data: { databaseName, storeName, key }, ports: [port] }) => {
  try {
    const opening = indexedDB.open(databaseName);
    opening.onupgradeneeded = () => opening.transaction?.abort();
    const database = await waitForRequest(opening);
    const request = database.transaction(storeName).objectStore(storeName).get(key);
    database.close();
    const record = await waitForRequest(request);
    port.postMessage({ record: record?.blob ? JSON.parse(await record.blob.text()) : record });
  } catch {
    port.postMessage(null);
  }
});
