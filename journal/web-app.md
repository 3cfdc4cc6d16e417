# The web app

## Problem

The app is served by the node on loopback, shows text and files from strangers, and must install with
cargo alone. The alternatives below were weighed, not built.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Toolchain | ES modules with JSDoc types, checked by `tsc` | A bundler needs Node.js at install time or a committed build product. Rust compiled to WebAssembly needs a second target |
| Rendering | Preact and htm, vendored as ES modules (16.7 kB). It replaced direct DOM updates, in which each view had to preserve focus, input and scroll position | lit-html has no component state. JSX needs a compiler |
| Lists | One component pages, reloads and keeps the scroll position for every list | Paging in each view |
| Drafts | One store, keyed by conversation, which survives a reload | State in the composer |
| Errors | The node returns a stable `reason`, and a test requires a message for each in both languages | Matching English text |
| Photos | The browser resizes and encodes them again, which also removes metadata | Image codecs in the node. The CLI and the bindings therefore send files unchanged |
| Credential | A bearer token in local storage, delivered in a URL fragment | A cookie would allow `<img src>` and `EventSource`, but browsers send it to every port of 127.0.0.1, and it needs CSRF protection |
| Updates | Any event reloads the current view, at most four times a second, and lists keep unchanged elements | Patching from event payloads would repeat the node's rules for deletion, cut-offs and ordering |
| QR codes | The node encodes them, and decodes a photo's pixels | `BarcodeDetector` is missing from several browsers |

The token has a cost: a download passes through a browser `Blob` before it is saved.

## What testing in a browser found

- 13 of the first 14 tests passed. In the other, a group message that had arrived through a relay still
  showed "Only on this device" when the test timed out. Multicast had made the digests equal, so no session ran and no
  receipt was produced. An author now opens one circuit to a matching subscriber after a multicast.
- The screenshots showed "Stored elsewhere" under a picture whose bytes were only on the author's device.
  The label now requires that the attachments are stored elsewhere too.
- The second click of a double click on "Remove" landed on the confirmation button of the dialog that the
  first had opened. A dialog now ignores it.
