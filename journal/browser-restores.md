# Restored browser profiles

## Problem

A restored profile that continues a log forks it. A browser exposes no inode or change time, and a copy can keep the modification times.

## Options

| Option | Result |
|---|---|
| The modification time of a file that is never written (0.4.0) | It misses every copy that preserves times. |
| A new generation at every start | A user who opens the app five times a day adds 1,800 logs per chat and year. |
| **A new generation only if a write precedes its topic's sync** | Chosen. A copy gets its original's entries in that sync. |

- The generation is replaced at most once per start, and no rollback is marked, so no group gets an announcement.
- The first attempt counted the relay's `InStep` as a sync. The device then started a generation at each of three online starts, and nothing proves that
  message anyway. Each start now asks for one receipt circuit per group, and stops asking once the generation is replaced.
- Announcing a log writes to its shard, so the shard's topic must have synced too. The topics of a user's own devices count as synced with the public one while there is no other device or mirror.
- Read marks and notifications wait for the sync, because they would start a generation in most sessions. Other automatic writes, such as a new epoch, are rare and start one.
- The root has no generations, so the primary refuses to change devices until it has synced.
- The web tests' kill test writes without waiting for a sync, so it allows one log per start. A second one waits, and requires a single log across four kills.

## What remains

A copy that syncs only with peers that lack the original's entries still forks, and so can two copies that run at once. Those also share a peer key,
which the modification time had told apart.
