/** Search over the posts and messages on this device. */

import { fetchList } from "../api.js";
import { createForm } from "../components/controls.js";
import { createPost } from "../components/entry.js";
import { createList } from "../components/list.js";
import { createElement } from "../dom.js";
import { translate } from "../i18n.js";

/** Outlives the view, so that going back from a result shows the results again. */
let query = "";

/** @returns {View} */
export function createSearchView() {
  const label = translate("searchHint");
  const input = createElement("input", {
    type: "search",
    placeholder: label,
    "aria-label": label,
    value: query,
  });
  const results = createList({
    fetchItems: (itemCount) => fetchList("/v1/search", "entries", { q: query }, itemCount),
    renderItem: createPost,
    emptyText: translate("emptySearch"),
  });
  async function refresh() {
    if (query) await results.refresh();
    results.element.hidden = !query;
  }
  const { form, submitButton } = createForm(
    translate("search"),
    () => {
      query = input.value.trim();
      return refresh();
    },
    "row",
  );
  form.append(input, submitButton);
  return { title: translate("search"), children: [form, results.element], refresh };
}
