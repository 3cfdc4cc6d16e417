-- The tables and indexes that schema version 2 adds. The migration from version 1 also runs this file.

-- Deleted rows of logs whose entries are still being deleted.
CREATE TABLE removed_logs (
    key INTEGER PRIMARY KEY,
    author INTEGER NOT NULL,
    feed INTEGER NOT NULL,
    rank INTEGER NOT NULL
);

CREATE TABLE timeline (
    feed INTEGER NOT NULL,
    order_ms INTEGER NOT NULL,
    rank INTEGER NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (feed, order_ms, rank, position)
) WITHOUT ROWID;

CREATE TABLE relations (
    log INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    target INTEGER NOT NULL,
    PRIMARY KEY (log, sequence, target)
) WITHOUT ROWID;
CREATE INDEX relations_by_target ON relations (target);

-- A chunk covers the arrival positions from first_position up to the next chunk.
CREATE TABLE term_chunks (
    first_position INTEGER PRIMARY KEY,
    posting_count INTEGER NOT NULL,
    is_stale INTEGER NOT NULL -- whether it has postings of deleted entries
);

-- key is (shard << 48) + term_chunks.first_position.
CREATE TABLE postings (key INTEGER PRIMARY KEY, value BLOB NOT NULL, checksum INTEGER NOT NULL);
