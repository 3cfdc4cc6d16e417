-- Turns the tables of schema version 2 into those of schema.sql. A new column comes last in both.

DROP INDEX IF EXISTS partial_logs;
DROP INDEX IF EXISTS incomplete_logs;
ALTER TABLE logs DROP first_sequence;
ALTER TABLE logs DROP first_sequence_check;
ALTER TABLE logs DROP wants_history;
ALTER TABLE logs DROP gap_ms;

-- The first entry of each gapless range of entries beyond the head of a log.
CREATE TABLE excerpts (
    log INTEGER NOT NULL,
    first_sequence INTEGER NOT NULL,
    previous_hash BLOB NOT NULL,
    checksum INTEGER NOT NULL,
    PRIMARY KEY (log, first_sequence)
) WITHOUT ROWID;
