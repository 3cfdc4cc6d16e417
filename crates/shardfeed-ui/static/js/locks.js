/**
 * Locks that all tabs share. A tab releases its own when the browser freezes it. A page on plain HTTP
 * at another address than loopback has no locks, and runs every task at once.
 */

/** Is aborted and replaced when the page is frozen. */
let pageActivity = new AbortController();
document.addEventListener("freeze", () => {
  pageActivity.abort();
  pageActivity = new AbortController();
});

/**
 * Returns a controller that each of `signals` aborts. It replaces `AbortSignal.any`, which needs
 * iOS 17.4 or Chrome 116. Aborting it removes its listeners.
 * @param {(AbortSignal | undefined)[]} signals
 */
export function createLinkedController(...signals) {
  const controller = new AbortController();
  for (const signal of signals) {
    if (signal?.aborted) controller.abort();
    signal?.addEventListener("abort", () => controller.abort(), { signal: controller.signal });
  }
  return controller;
}

/**
 * Settles like `task`, or rejects as soon as `signal` is aborted.
 * @template Result
 * @param {(signal: AbortSignal) => Promise<Result>} task
 * @param {AbortSignal} signal
 * @returns {Promise<Result>}
 */
function runUntilAborted(task, signal) {
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    signal.addEventListener("abort", () => reject(signal.reason));
    task(signal).then(resolve, reject);
  });
}

/**
 * Runs `task` while it holds the first free lock of `names`.
 * @template Result
 * @param {string[]} names
 * @param {(signal: AbortSignal) => Promise<Result>} task
 * @param {AbortSignal} [signal]
 * @returns {Promise<Result>}
 */
export function runWithLock(names, task, signal) {
  const running = createLinkedController(signal, pageActivity.signal);
  const waiting = createLinkedController(running.signal);
  /** @type {() => Promise<Result>} */
  const acquireLock = () =>
    new Promise((resolve, reject) => {
      const runTask = () => {
        if (waiting.signal.aborted) return undefined;
        waiting.abort();
        return runUntilAborted(task, running.signal).then(resolve, reject);
      };
      for (const name of names) {
        navigator.locks
          .request(`shardfeed.${name}`, { signal: waiting.signal }, runTask)
          .catch((error) => waiting.signal.aborted || reject(error));
      }
    });
  return runUntilAborted(navigator.locks ? acquireLock : task, running.signal).finally(() =>
    running.abort(),
  );
}

/**
 * Keeps `task` running in one tab. A tab that becomes visible steals the lock, because Safari suspends
 * a background tab without a `freeze` event.
 * @param {string} name
 * @param {(signal: AbortSignal) => Promise<void>} task Runs until `signal` is aborted.
 */
export function runInOneTab(name, task) {
  let controller = new AbortController();
  if (!navigator.locks) return void task(controller.signal);
  /** @param {boolean} steal */
  async function requestLock(steal) {
    controller.abort();
    controller = createLinkedController(pageActivity.signal);
    const { signal } = controller;
    try {
      await navigator.locks.request(`shardfeed.${name}`, steal ? { steal } : { signal }, () =>
        runUntilAborted(task, signal),
      );
    } catch (error) {
      if (!isAbortError(error)) throw error;
      if (!signal.aborted) requestLock(false);
    }
  }
  requestLock(!document.hidden);
  document.addEventListener("visibilitychange", () => document.hidden || requestLock(true));
  document.addEventListener("resume", () => requestLock(false));
}

/** @param {unknown} error */
export function isAbortError(error) {
  return error instanceof DOMException && error.name === "AbortError";
}
