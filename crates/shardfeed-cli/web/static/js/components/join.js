/** Linking or recovering this device while it is still unused. */

import { sendJson } from "../api.js";
import { createHint } from "../dom.js";
import { translate } from "../i18n.js";
import { status } from "../session.js";
import { createCodeField } from "./codes.js";
import { createButton } from "./controls.js";
import { showFormDialog } from "./dialog.js";

export function createJoinButton() {
  return createButton(translate("existingUser"), showJoinDialog);
}

function showJoinDialog() {
  const { input, element } = createCodeField(translate("existingUserSecret"));
  const children = [createHint(translate("existingUserHint")), element];
  showFormDialog(translate("existingUser"), translate("continue"), children, async () => {
    const text = input.value.normalize("NFKC").trim();
    await sendJson(
      "POST",
      "/v1/devices/join",
      /^link\d/i.test(text) ? { code: text } : { phrase: text },
    );
    history.replaceState(
      null,
      "",
      status.peers.some((peer) => peer.connected) ? "#/" : "#/network",
    );
    location.reload();
  });
}
