/** Tokens that open only a part of the node's HTTP API. */

import { fetchJson, fetchList } from "../api.js";
import { showCodeDialog } from "../components/codes.js";
import { renderButton, renderField, renderHint } from "../components/controls.js";
import { renderCommand, showFormDialog } from "../components/dialog.js";
import { Screen } from "../components/screen.js";
import { translate } from "../i18n.js";
import { sendChange, status, useQuery } from "../session.js";
import { html } from "../ui.js";
import { addTitle, formatTitle } from "./chats.js";

const PATH = "/v1/tokens";

async function fetchGroups() {
  /** @type {Page<Group>} */
  const { items } = await fetchList("/v1/groups", "groups");
  return Promise.all(items.filter((group) => group.state === "member").map(addTitle));
}

export function TokensView() {
  /** @type {{name: string, group_id: string | null}[]} */
  const tokens = useQuery(async () => (await fetchJson(PATH)).tokens) ?? [];
  const groups = useQuery(async () => (status.is_relay ? [] : fetchGroups())) ?? [];
  /** @param {string | null} groupId */
  const describeScope = (groupId) => {
    const group = groups.find((group) => group.group_id === groupId);
    const name = group ? formatTitle(group) : String(groupId).slice(0, 8);
    return groupId ? translate("tokenScopeGroup", { name }) : translate("tokenScopeMetrics");
  };
  const fields = html`
    ${renderField(translate("tokenName"), "name", { maxlength: 64, pattern: "[\\p{L}\\p{N}_\\-]+" })}
    <label>${translate("tokenScope")}
      <select name="group_id">
        ${[null, ...groups.map((group) => group.group_id)].map((id) => html`<option value=${id ?? ""}>${describeScope(id)}</option>`)}
      </select>
    </label>`;
  const title = translate("newToken");
  const showTokenDialog = () =>
    showFormDialog(title, translate("create"), fields, async ({ name, group_id }) => {
      const { token } = await sendChange("POST", PATH, { name, group_id: group_id || null });
      showCodeDialog(name, translate("tokenSecretHint"), token);
    });
  const items = tokens.map(({ name, group_id }) => {
    const remove = {
      label: translate("delete"),
      consequence: translate("deleteTokenHint"),
      action: () => sendChange("DELETE", `${PATH}/${encodeURIComponent(name)}`),
    };
    return html`
      <div class="card row">
        <div class="grow"><strong dir="auto">${name}</strong>${renderHint(describeScope(group_id))}</div>
        ${renderCommand(remove)}
      </div>`;
  });
  return html`
    <${Screen} title=${translate("apiTokens")} parentHash="#/settings">
      ${renderHint(translate("apiTokensHint"))}${renderButton(title, showTokenDialog, "primary")}${items}
    <//>`;
}
