/** Line icons on a 24 x 24 grid. */

import { html } from "../ui.js";

const PATHS = {
  add: "M12 5v14M5 12h14",
  attach: "M4 5h16v14H4zM4 16l5-5 4 4 2-2 5 5M15.5 9h.01",
  back: "M15 5l-7 7 7 7",
  chats: "M4 5h16v11H10l-4 4v-4H4z",
  close: "M6 6l12 12M18 6 6 18",
  delete: "M5 7h14M10 7V4h4v3M7 7l1 13h8l1-13",
  download: "M12 4v11M7 11l5 5 5-5M5 20h14",
  forward: "M9 5l7 7-7 7",
  like: "M12 20l-7-7.5A4.5 4.5 0 0 1 12 7a4.5 4.5 0 0 1 7 5.5z",
  microphone: "M9 6a3 3 0 0 1 6 0v5a3 3 0 0 1-6 0zM5 11a7 7 0 0 0 14 0M12 18v3",
  more: "M5 12h.5M12 12h.5M19 12h.5",
  muted: "M6 17v-6a6 6 0 0 1 12 0v6M4 17h16M10 20.5h4M4 4l16 16",
  network: "M12 20v-8M8 15a5.5 5.5 0 1 1 8 0M5 18a9.5 9.5 0 1 1 14 0",
  notifications: "M6 17v-6a6 6 0 0 1 12 0v6M4 17h16M10 20.5h4",
  pause: "M8 5v14M16 5v14",
  people:
    "M9 11a3.5 3.5 0 1 0 0-7 3.5 3.5 0 0 0 0 7M2 21a7 7 0 0 1 14 0M16 4a3.5 3.5 0 0 1 0 7M18 14.5a7 7 0 0 1 4 6.5",
  pinned: "M8 4h8M9 4v6l-3 4h12l-3-4V4M12 14v7",
  play: "M8 5v14l11-7z",
  saved: "M5 13l4 4L19 7",
  scan: "M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5M7 12h10",
  search: "M10.5 17a6.5 6.5 0 1 0 0-13 6.5 6.5 0 0 0 0 13M15.5 15.5 21 21",
  settings: "M4 7h16M4 17h16M9 4v6M15 14v6",
  stored: "M2 13l4 4L16 7M12 17 22 7",
  timeline: "M3 11l9-8 9 8M5 10v10h5v-6h4v6h5V10",
};

/** @typedef {keyof typeof PATHS} IconName */

/** @param {IconName} name */
export function renderIcon(name) {
  return html`<svg class="icon" viewBox="0 0 24 24" aria-hidden="true"><path d=${PATHS[name]} /></svg>`;
}
