# Typed tables

## Problem

About 150 namespaces of `key_values` were read and written through `get_value::<T>(namespace, bytes)`. Three rules in three files decided
whether a row survived: the prefix `volatile/`, a list of 15 exceptions in the store (13 of them string literals that named the node's
namespaces), and a list of prefixes that outlast a change of user. The compiler checked none. Three bugs came from that:
[idempotency keys](bugs/rebuild_forgets_idempotency_keys.md) and [file references](bugs/mirror_rebuild_keeps_deleted_files.md) that a rebuild
dropped, and [keys that a join kept](bugs/join_keeps_idempotency_keys.md).

## Decision

`define_tables!` declares a `Table<K, V>` with its durability and owner in the file that uses it ([manual](../docs/storage.md#tables)).
A script derived both from the three rules, so no table changed its class.

| Question | Options | Choice |
|---|---|---|
| How does a crate find its tables? | A registry built by the linker (`linkme`, `inventory`); a list whose omissions the `dead_code` lint reports; a list that a constant assertion checks | The assertion. It is an error in every build, and needs nothing from the linkers of WebAssembly, Android and iOS. The cost is one line in `tables.rs`, and a `pub(crate)` module. |
| Who empties the node's derived tables? | The node passes its declarations to every call that opens a store; the rebuild keeps every row that the store does not know, and `App` empties them when it finds the rebuild mark | The latter. A caller that opened a damaged store with an incomplete list would lose salvaged rows for good. Now the mark stays until `App` has started, whoever caused the rebuild. |
| Who decides what `store.keys` copies? | The declaration; the prefix `volatile/` | The prefix, because the store writes the copy without the node's declarations. A declaration that disagrees with its name does not compile. |
| What does a change of user delete? | The tables of the user; everything except the tables of the machine | The latter, which includes namespaces that only an earlier release declared. |
| `TABLE.put(&mut store, ..)` or `store.put_row(TABLE, ..)`? | | The method of the store. Its other arguments may borrow the store, as in `put_row(.., &store.read_cursor().position)`. |

The commit record needs the durability too. It gets it from the table of each write.

Keys with a layout of their own, such as those of registers and file references, are `Vec<u8>`. Of the records that are attached to a topic,
only those of the handover have typed names (`GroupValue<T>`); most others have their own encodings or charge their size.

## Checks of the stored bytes

- A temporary trace recorded the namespace and the checksums of the key and value of every write, before and after the conversion, in the
  734 tests of `tests/node`: 754,438 writes to 126 namespaces. 726 tests wrote the same rows. The other 8 run real nodes with random keys.
- A temporary check at each start decoded every row with its declared types and encoded it again. In the 41 process tests of upgrades and
  rebuilds and the 927 tests of the node and the store, the keys and values of 106 namespaces came out equal. `volatile/checkpoints`
  is not postcard. Three namespaces in the stores of releases are no longer read, and have no declaration.
- A listing now fails on a key of the wrong length. For each table that is listed with a typed key, the key expressions of aebb704, f8e484f, fc745e9 and e8a4fc6
  were compared with the declaration.

## Derived tables that nothing derived

Five tables were `Derived` only by the former prefix rule. A simulated test of each failed after a rebuild, so they are `Salvaged`. None refers to an arrival position or a log key.

| Table | Effect of its loss |
|---|---|
| `volatile/confirmed notices` | A reply or follow whose notice an inbox evicted never reached its recipient |
| `volatile/blocked replies`, `volatile/blocked reply parents` | An answer to a blocked user's reply left its thread, and lost its ancestors |
| `volatile/own setting changes` | A follow made offline was undone by an older decision of another device |
| `volatile/forwarding usage` | The hourly limit was renewed: 50 of 50 messages passed, instead of under 30. A change of user and a restart did the same, so the machine owns it. |

`volatile/repeated notices` stays `Derived`. Its loss repeats each old notice once, which an inbox ignores.
