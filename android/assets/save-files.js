// Passes the app's downloads to MainActivity.FileSaver. It runs after each load of the page.
(() => {
  const host = globalThis.shardfeedHost;
  if (globalThis.isSaverInstalled) return;
  globalThis.isSaverInstalled = true;
  const CHUNK_BYTES = 512 * 1024;
  // The page's content security policy forbids fetching a blob: URL.
  const blobs = new Map();
  const { createObjectURL, revokeObjectURL } = URL;
  URL.createObjectURL = (blob) => {
    const url = createObjectURL(blob);
    blobs.set(url, blob);
    return url;
  };
  URL.revokeObjectURL = (url) => {
    blobs.delete(url);
    revokeObjectURL(url);
  };

  const encodeBlob = (blob) =>
    new Promise((resolve, reject) => {
      const reader = new FileReader();
      reader.onload = () => resolve(reader.result.split(",")[1] ?? "");
      reader.onerror = () => reject(reader.error);
      reader.readAsDataURL(blob);
    });

  let isSaving = false;
  async function saveLink({ href, download }) {
    if (isSaving) return;
    isSaving = true;
    try {
      const blob = blobs.get(href);
      for (let offset = 0; offset === 0 || offset < blob.size; offset += CHUNK_BYTES)
        host.writeChunk(await encodeBlob(blob.slice(offset, offset + CHUNK_BYTES)), offset === 0);
      host.saveFile(download);
    } finally {
      isSaving = false;
    }
  }

  const isDownload = (link) => link?.download && blobs.has(link.href);
  // The app also clicks links that are not in the document.
  HTMLAnchorElement.prototype.click = function () {
    if (isDownload(this)) saveLink(this);
    else HTMLElement.prototype.click.call(this);
  };
  document.addEventListener("click", (event) => {
    const link = event.target.closest("a");
    if (!isDownload(link)) return;
    event.preventDefault();
    saveLink(link);
  });
})();
