# Reaching users who do not follow the sender

## Problem

A device replicates only the users that it follows, so a reply, like or follow from anyone else never
reached its target. The solution must work without a relay and must bound the cost of spam.

## Options

| Option | Verdict |
|---|---|
| The relay indexes replies by target | Not built. It fails between phones without a relay. |
| The notice carries the signed reply | Not built. Deletion, cut-offs and blocks would need a second implementation. |
| A log of pointers per thread | Not built. A log that anyone may write needs the eviction rules that the inbox already has. |
| An unsigned hint in the inbox makes the recipient replicate the sender | Chosen. The reply arrives as an ordinary entry. |

The [protocol](../docs/protocol/inbox-messages.md) lists the budgets.

## Measurements

Both come from the simulated network in the node's `social` tests.

- The first version replicated the recipient's inbox to add a notice. Following an author with 100 followers
  cost 41,876 bytes. Handing the notice to the relay costs 936 bytes.
- Of 40 MB that unfollowed users published in a flood, the target downloaded less than 4 MiB.

## Open

An inbox keeps 256 notices. A third party who opens a thread later misses the replies of unfollowed users
whose hints were evicted.
