-- The tables and indexes that schema versions 4 and 5 add. Every start runs this file, so each statement
-- must do nothing when it is repeated.

-- The entries that became visible after they were stored. position replaces entries.position for clients.
CREATE TABLE IF NOT EXISTS delayed_entries (
    log INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    position INTEGER NOT NULL UNIQUE,
    PRIMARY KEY (log, sequence)
) WITHOUT ROWID;

-- The erased application entries, each with the arrival position of its deletion.
CREATE TABLE IF NOT EXISTS deleted_entries (
    log INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    position INTEGER NOT NULL UNIQUE,
    PRIMARY KEY (log, sequence)
) WITHOUT ROWID;

-- Each time that the store was opened, with the last arrival position before it.
CREATE TABLE IF NOT EXISTS starts (
    key INTEGER PRIMARY KEY,
    id INTEGER NOT NULL,
    incarnation INTEGER NOT NULL,
    position INTEGER NOT NULL
);

CREATE INDEX IF NOT EXISTS erased_entries ON entries (substr(hash, 1, 8)) WHERE is_erased;
