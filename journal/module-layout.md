# Splitting `app/groups`, and one name per concept

## Problem

`app/groups` held seven jobs in more than 90 files, and `pub(super)` there meant all of them. The screens lay inside the command
line's crate, so no other host could serve them. "Link" named three things, "notice" and "offer" four each, and about 70 functions
began with `review_`, which meant to recompute, to react, to expire or to ask the user.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| Dissolve `App`? | No | The order of its calls is behaviour. The split gives each file an owner and removes no cycle. |
| Modules below `groups` or beside it? | Beside it | Settings also serve follows and blocks. `app::groups` re-exports the public types, so programs keep compiling. |
| Visibility | `app` only for items whose name another module uses | About 450 of the 550 items that all of `groups` saw still need it, which shows how tightly the modules are coupled. |
| Migrations | Moved unless they use a module's private tables | Moving those would expose the tables to all of `app`. `migrations/mod.rs` lists them. |
| `LinkCode`, `GroupLink`, `App::is_device_linked`, `Storer` | Kept | They are in the released Rust API. An alias would give each two public names. |
| "Leaver" | `departed_member` | "Former member" also covers an excluded one, for which other rules apply. |
| The router's and the subscriber's names | Kept | They change with the design of those modules. |

No stored or transmitted byte changed. Hash contexts and table names such as `"follow notice"` and `key_copy` keep the old words.
