-- Schema version 4, which indexes.sql and additions.sql complete. docs/storage.md describes the tables.

CREATE TABLE metadata (
    incarnation INTEGER NOT NULL,
    file_identity BLOB NOT NULL,
    open_count INTEGER NOT NULL DEFAULT 0,
    position INTEGER NOT NULL DEFAULT 0,
    entry_count INTEGER NOT NULL DEFAULT 0,
    log_count INTEGER NOT NULL DEFAULT 0,
    timeline_position INTEGER NOT NULL DEFAULT 0,
    search_position INTEGER NOT NULL DEFAULT 0,
    relation_count INTEGER NOT NULL DEFAULT 0,
    horizon_ms INTEGER NOT NULL DEFAULT 0
);

CREATE TABLE topics (
    key INTEGER PRIMARY KEY,
    topic BLOB NOT NULL UNIQUE,
    position INTEGER NOT NULL DEFAULT 0,
    entry_count INTEGER NOT NULL DEFAULT 0
);
CREATE INDEX topics_by_position ON topics (position);

CREATE TABLE authors (
    key INTEGER PRIMARY KEY,
    user_id BLOB NOT NULL UNIQUE,
    stored_bytes INTEGER NOT NULL DEFAULT 0,
    log_count INTEGER NOT NULL DEFAULT 0,
    is_blocked INTEGER NOT NULL DEFAULT 0,
    is_admitted INTEGER NOT NULL DEFAULT 0
);

-- key is (topics.key << 32) + ordinal, so the rows of one topic are adjacent.
CREATE TABLE logs (
    key INTEGER PRIMARY KEY,
    position INTEGER NOT NULL,
    scope INTEGER NOT NULL,
    purpose TEXT,
    log_id BLOB NOT NULL,
    sequence INTEGER NOT NULL,
    hash BLOB, -- NULL if equal to log_id
    checksum INTEGER NOT NULL,
    kind INTEGER NOT NULL,
    author INTEGER NOT NULL,
    created_position INTEGER NOT NULL,
    activity_ms INTEGER NOT NULL DEFAULT 0,
    visible_limit INTEGER,
    fork_sequence INTEGER,
    -- The bitwise complements of the two columns above, which detect damage to them.
    visible_limit_check INTEGER,
    fork_sequence_check INTEGER
);
CREATE INDEX logs_by_id ON logs (key >> 32, substr(log_id, 1, 6));
CREATE INDEX logs_by_author ON logs (author);
CREATE INDEX forked_logs ON logs (key) WHERE fork_sequence IS NOT NULL;

CREATE TABLE certificates (log INTEGER PRIMARY KEY, value BLOB NOT NULL, checksum INTEGER NOT NULL);

CREATE TABLE entries (
    position INTEGER PRIMARY KEY,
    log INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    order_ms INTEGER, -- NULL unless the entry has application content
    is_erased INTEGER NOT NULL,
    checksum INTEGER NOT NULL,
    hash BLOB NOT NULL,
    signature BLOB,
    payload BLOB NOT NULL
);
CREATE UNIQUE INDEX entries_by_log ON entries (log, sequence);

-- The first entry of each gapless range of entries beyond the head of a log.
CREATE TABLE excerpts (
    log INTEGER NOT NULL,
    first_sequence INTEGER NOT NULL,
    previous_hash BLOB NOT NULL,
    checksum INTEGER NOT NULL,
    PRIMARY KEY (log, first_sequence)
) WITHOUT ROWID;

-- owner is authors.key, logs.key or topics.key << 32; the three ranges are disjoint.
CREATE TABLE records (
    owner INTEGER NOT NULL,
    name BLOB NOT NULL,
    value BLOB NOT NULL,
    checksum INTEGER NOT NULL,
    PRIMARY KEY (owner, name)
) WITHOUT ROWID;

CREATE TABLE key_values (
    namespace TEXT NOT NULL,
    name BLOB NOT NULL,
    value BLOB NOT NULL,
    checksum INTEGER NOT NULL,
    namespace_checksum INTEGER NOT NULL,
    PRIMARY KEY (namespace, name)
) WITHOUT ROWID;

-- key increases with every save, so the smallest key is the least recently saved.
CREATE TABLE peer_states (
    key INTEGER PRIMARY KEY,
    name BLOB NOT NULL UNIQUE,
    value BLOB NOT NULL,
    checksum INTEGER NOT NULL
);
