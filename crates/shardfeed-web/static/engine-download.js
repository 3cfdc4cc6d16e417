/**
 * Loads the engine before a service worker holds it. An interrupted download continues in parts,
 * which go into the release's cache, where a later page and the service worker find them.
 */

const ENGINE_PATH = "/host/engine_bg.wasm";
const PART_PATH_PREFIX = "/host/engine-parts/";
const PROGRESS_INTERVAL_MS = 500;
const RETRY_DELAY_MS = 2000;
/** A cut that resets no connection shows only as silence. */
const STALL_TIMEOUT_MS = 30_000;

/** The relay serves another release than that of this page, so its files must not be combined. */
class ReleaseChangedError extends Error {
  name = "ReleaseChangedError";
}

export class EngineDownload {
  /** The bytes received so far, in order. @type {(Blob | Uint8Array<ArrayBuffer>)[]} */
  #chunks = [];
  #receivedBytes = 0;
  #reportTime = performance.now();

  /**
   * @param {{version: string, totalBytes: number, partBytes: number}} layout
   * @param {(share: number) => void} handleProgress
   */
  constructor(layout, handleProgress) {
    this.layout = layout;
    this.handleProgress = handleProgress;
  }

  async compileEngine() {
    const isResumed = (await this.#findPart(0)) && !(await this.#findSaved(ENGINE_PATH));
    const module =
      (!isResumed && (await this.#compileWhole())) ||
      (await WebAssembly.compile(await (await this.#fetchParts()).arrayBuffer()));
    this.#chunks = [];
    return module;
  }

  /** Returns `null` if the download is interrupted. One file compresses best, and compiles as it arrives. */
  async #compileWhole() {
    /** @type {Promise<WebAssembly.Module> | undefined} */
    let compilation;
    const isComplete = await this.#appendFile(ENGINE_PATH, this.layout.totalBytes, (response) => {
      compilation = WebAssembly.compileStreaming(response.clone());
      compilation.catch(() => {});
    });
    return isComplete ? compilation : null;
  }

  async #fetchParts() {
    const { totalBytes, partBytes } = this.layout;
    const prefix = new Blob(this.#chunks);
    const parts = [];
    for (let index = 0; index * partBytes < totalBytes; index++) {
      const [start, end] = [index * partBytes, Math.min((index + 1) * partBytes, totalBytes)];
      const saved = await this.#findPart(index);
      const part =
        saved ??
        (end <= prefix.size ? prefix.slice(start, end) : await this.#fetchPart(index, end));
      if (!saved) await this.#savePart(index, part);
      parts.push(part);
    }
    return new Blob(parts);
  }

  /**
   * @param {number} index
   * @param {number} endOffset
   */
  async #fetchPart(index, endOffset) {
    for (;;) {
      [this.#chunks, this.#receivedBytes] = [[], index * this.layout.partBytes];
      if (await this.#appendFile(PART_PATH_PREFIX + index, endOffset))
        return new Blob(this.#chunks);
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }

  /**
   * Appends the body at `path` to the chunks, and returns whether all of it arrived.
   * @param {string} path
   * @param {number} endOffset Where in the engine the body ends.
   * @param {(response: Response) => void} [handleResponse]
   */
  async #appendFile(path, endOffset, handleResponse) {
    const controller = new AbortController();
    const startTimer = () => setTimeout(() => controller.abort(), STALL_TIMEOUT_MS);
    let timer = startTimer();
    try {
      const response = await fetch(path, { signal: controller.signal });
      // A reverse proxy answers while the relay is down.
      if (response.status >= 500) return false;
      if (path !== ENGINE_PATH && !response.headers.get("etag")?.includes(this.layout.version))
        throw new ReleaseChangedError(`${path} is not of release ${this.layout.version}`);
      handleResponse?.(response);
      const write = (/** @type {Uint8Array<ArrayBuffer>} */ chunk) => {
        clearTimeout(timer);
        timer = startTimer();
        this.#appendChunk(chunk);
      };
      await response.body?.pipeTo(new WritableStream({ write }));
      // Firefox ends a compressed body that was cut without an error.
      return this.#receivedBytes === endOffset;
    } catch (error) {
      if (error instanceof ReleaseChangedError) throw error;
      console.info(`the download of ${path} was interrupted`, error);
      return false;
    } finally {
      clearTimeout(timer);
    }
  }

  /** @param {Uint8Array<ArrayBuffer>} chunk */
  #appendChunk(chunk) {
    this.#chunks.push(chunk);
    this.#receivedBytes += chunk.length;
    if (performance.now() - this.#reportTime < PROGRESS_INTERVAL_MS) return;
    this.#reportTime = performance.now();
    this.handleProgress(this.#receivedBytes / this.layout.totalBytes);
  }

  /** @param {string} path */
  #findSaved(path) {
    const options = { cacheName: this.layout.version, ignoreVary: true };
    return caches.match(path, options).catch(() => undefined);
  }

  /** @param {number} index */
  async #findPart(index) {
    return (await this.#findSaved(PART_PATH_PREFIX + index))?.blob();
  }

  /**
   * A failure, such as on a full disk, only means that a reload fetches the part again.
   * @param {number} index
   * @param {Blob} part
   */
  #savePart(index, part) {
    return caches
      .open(this.layout.version)
      .then((cache) => cache.put(PART_PATH_PREFIX + index, new Response(part)))
      .catch(console.warn);
  }
}
