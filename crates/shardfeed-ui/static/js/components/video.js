/** A video, which is downloaded on request and plays where it is. */

import { formatBytes, translate } from "../i18n.js";
import { html, useEffect, useState } from "../ui.js";
import { renderButton, renderHint } from "./controls.js";
import { useDownload } from "./download.js";
import { renderIcon } from "./icons.js";
import { stopPlayback } from "./voice-note.js";

/** @param {{attachment: Attachment, path: string}} props */
export function Video({ attachment: { media_type, size }, path }) {
  const download = useDownload(path);
  const [url, setUrl] = useState("");
  const [isPlayable, setPlayable] = useState(true);
  useEffect(() => () => URL.revokeObjectURL(url), [url]);
  if (!isPlayable) return renderHint(translate("unplayableVideo"));
  const loadVideo = async () => {
    const blob = await download.start(media_type);
    if (blob) setUrl(URL.createObjectURL(blob));
  };
  const label = html`${renderIcon("play")}${translate("playVideo", { size: formatBytes(size) })}`;
  return html`
    <div class="picture video">
      ${
        url
          ? html`<video controls autoplay playsinline src=${url} onPlay=${stopPlayback} onError=${() => setPlayable(false)} />`
          : download.progress || renderButton(label, loadVideo, "overlay")
      }
    </div>`;
}
