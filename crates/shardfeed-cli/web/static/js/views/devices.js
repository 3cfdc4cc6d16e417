/** Linking, renaming and revoking the user's devices. */

import { fetchList, sendJson } from "../api.js";
import { createCodeDisplay } from "../components/codes.js";
import { createButton, createField } from "../components/controls.js";
import { showDialog, showFormDialog } from "../components/dialog.js";
import { createJoinButton } from "../components/join.js";
import { createList } from "../components/list.js";
import { createContainer, createElement, createHint, createSection } from "../dom.js";
import { translate } from "../i18n.js";
import { sendChange, status } from "../session.js";

/** @returns {View} */
export function createDevicesView() {
  const { element, refresh } = createList({
    fetchItems: (itemCount) => fetchList("/v1/devices", "devices", {}, itemCount),
    renderItem: createDeviceCard,
  });
  const linkButton = createButton(translate("linkDevice"), showLinkDialog, "primary");
  return {
    title: translate("devices"),
    parentHash: "#/settings",
    children: [status.is_linked ? linkButton : createJoinButton(), element],
    refresh,
  };
}

async function showLinkDialog() {
  const { code } = await sendJson("POST", "/v1/devices/link-codes", {});
  showDialog(
    translate("linkDevice"),
    createHint(translate("linkDeviceHint")),
    createCodeDisplay(code),
  );
}

/** @param {string} deviceId */
async function showRevokeDialog(deviceId) {
  const { items } = await fetchList("/v1/devices", "devices");
  const count = items.filter(
    (device) => device.linked_by === deviceId && device.state === "live" && !device.is_local,
  ).length;
  const checkbox = createElement("input", { type: "checkbox", checked: count > 0 });
  const children = [
    createElement("p", {}, translate("revokeHint")),
    count > 0 &&
      createElement("label", { class: "row" }, checkbox, translate("revokeLinked", { count })),
  ];
  showFormDialog(translate("revoke"), translate("revoke"), children, () =>
    sendChange("DELETE", `/v1/devices/${deviceId}?include_linked=${checkbox.checked}`),
  );
}

/** @param {Device} device */
function createDeviceCard({ device_id, name, state, is_primary, needs_review }) {
  const path = `/v1/devices/${device_id}`;
  const isCurrent = device_id === status.device_id;
  const showRenameDialog = () => {
    const { input, element } = createField(translate("deviceName"), {
      value: name ?? "",
      maxlength: "20",
    });
    showFormDialog(translate("rename"), translate("save"), [element], () =>
      sendChange("PATCH", path, { name: input.value.trim() }),
    );
  };
  return createSection(
    name || translate("unnamedDevice"),
    createContainer(
      "row wrap",
      createElement("code", { class: "muted" }, device_id.slice(0, 8)),
      isCurrent && createContainer("tag synced", translate("currentDevice")),
      is_primary && createContainer("tag", translate("primaryDevice")),
      state !== "live" && createContainer("tag unreachable", translate(`device_${state}`)),
    ),
    needs_review && createHint(translate("reviewDeviceHint")),
    state === "live" &&
      createContainer(
        "row actions",
        createButton(translate("rename"), showRenameDialog),
        needs_review &&
          createButton(translate("reviewDeviceKeep"), () =>
            sendChange("POST", `${path}/confirm`, {}),
          ),
        !isCurrent &&
          createButton(translate("revoke"), () => showRevokeDialog(device_id), "danger"),
      ),
  );
}
