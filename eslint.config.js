/** Rejects the syntax and the APIs that the oldest supported browsers lack. Biome checks the rest. */

import { createRequire } from "node:module";

const OLDEST_BROWSERS = { chrome_android: 109, safari_ios: 16.4, firefox: 120 };
/** The app tests for these before it uses them. */
const OPTIONAL_MEMBERS = [
  "connection",
  "createPolicy",
  "createScriptURL",
  "databases",
  "estimate",
  "moveBefore",
  "setAppBadge",
  "trustedTypes",
];
/** The global variable that is the instance of each of these interfaces. */
const INSTANCES = {
  Crypto: "crypto",
  Document: "document",
  Navigator: "navigator",
  Window: "window",
};

const { api, javascript } = createRequire(import.meta.url)("@mdn/browser-compat-data");

function isSupported({ __compat }) {
  if (!__compat) return true;
  return Object.entries(OLDEST_BROWSERS).every(([browser, version]) =>
    [__compat.support[browser]]
      .flat()
      .some(
        ({ version_added, version_removed, flags, prefix, alternative_name }) =>
          !(version_removed || flags || prefix || alternative_name) &&
          Number.parseFloat(String(version_added).replace("≤", "")) <= version,
      ),
  );
}

const interfaces = Object.entries({ ...api, ...javascript.builtins });
const members = interfaces.flatMap(([owner, { __compat, ...features }]) =>
  Object.entries(features).map(([key, feature]) => ({
    owner,
    name: key.replace(/_static$/, ""),
    isSupported: isSupported(feature),
  })),
);
const missingMembers = members.filter(
  ({ name, isSupported }) => !isSupported && /^\w+$/.test(name) && !OPTIONAL_MEMBERS.includes(name),
);
// Without types, a method is known to be missing only if no interface supports its name.
const supportedNames = new Set(
  members.filter((member) => member.isSupported).map(({ name }) => name),
);
const missingMethods = missingMembers
  .map(({ name }) => name)
  .filter((name) => !supportedNames.has(name));
const message = `One of ${JSON.stringify(OLDEST_BROWSERS)} lacks this.`;

export default [
  {
    files: ["crates/**/static/**/*.js"],
    languageOptions: { ecmaVersion: 2022 },
    rules: {
      "no-restricted-globals": [
        "error",
        ...interfaces
          .filter(([, feature]) => !isSupported(feature))
          .map(([name]) => ({ name, message })),
      ],
      "no-restricted-properties": [
        "error",
        ...new Map(
          missingMembers.map(({ owner, name }) => [
            `${owner}.${name}`,
            { object: INSTANCES[owner] ?? owner, property: name, message },
          ]),
        ).values(),
      ],
      "no-restricted-syntax": [
        "error",
        {
          selector: `CallExpression[callee.property.name=/^(${missingMethods.join("|")})$/]`,
          message,
        },
      ],
    },
  },
  { files: ["**/js/start.js"], languageOptions: { ecmaVersion: 5, sourceType: "script" } },
];
