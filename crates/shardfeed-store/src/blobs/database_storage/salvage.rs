//! Rebuilding a damaged database of files from the extents that are still readable.
//!
//! They are first committed to a second database. While that has its table, opening the first one
//! replaces its content, so a rebuild that is interrupted starts again.

use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags};

use super::{PAGE_BYTES, REMOVED_AREA, SCHEMA};
use crate::BlobArea;

fn format_copy_path(path: &str) -> String {
    format!("{path}.salvage")
}

fn open_exclusive(path: &str) -> rusqlite::Result<Connection> {
    let connection = Connection::open(path)?;
    connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
    Ok(connection)
}

/// Deletes the whole content, however damaged it is.
fn reset_database(connection: &Connection) -> rusqlite::Result<()> {
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_RESET_DATABASE, true)?;
    connection.execute_batch("VACUUM")?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_RESET_DATABASE, false)?;
    Ok(())
}

/// Lists the rows of `sql` up to the first one that is unreadable.
fn list_readable_rows<T: for<'a> TryFrom<&'a rusqlite::Row<'a>, Error = rusqlite::Error>>(
    connection: &Connection,
    sql: &str,
) -> Vec<T> {
    let Ok(mut statement) = connection.prepare(sql) else {
        return Vec::new();
    };
    let rows = statement.query_map([], |row| row.try_into());
    rows.map_or(Vec::new(), |rows| rows.map_while(Result::ok).collect())
}

/// Copies the readable extents of the damaged database at `path`, except those of cached files.
pub(super) fn save_files(path: &str) -> rusqlite::Result<()> {
    let damaged = open_exclusive(path)?;
    let mut copy = Connection::open(format_copy_path(path))?;
    reset_database(&copy)?;
    let transaction = copy.transaction()?;
    transaction.execute_batch("CREATE TABLE extents (file, area, blob_id, start, bytes)")?;
    let cache_area = BlobArea::Cache as u8;
    // The table and its index have the same rows, and either may be damaged.
    let sql = "SELECT key, area, blob_id FROM files";
    let mut files: Vec<(i64, u8, [u8; 32])> =
        ["NOT INDEXED", "INDEXED BY sqlite_autoindex_files_1"]
            .iter()
            .flat_map(|source| {
                let sql =
                    format!("{sql} {source} WHERE area NOT IN ({cache_area}, {REMOVED_AREA})");
                list_readable_rows(&damaged, &sql)
            })
            .collect();
    files.sort_unstable();
    files.dedup_by_key(|(key, ..)| *key);
    let sql = "SELECT rowid, file, start FROM extents";
    let mut extents: Vec<(i64, i64, i64)> =
        ["NOT INDEXED", "INDEXED BY sqlite_autoindex_extents_1"]
            .iter()
            .flat_map(|source| {
                list_readable_rows(&damaged, &format!("{sql} {source} WHERE file > 0"))
            })
            .collect();
    extents.sort_unstable_by_key(|(_, file, start)| (*file, *start));
    extents.dedup_by_key(|(_, file, start)| (*file, *start));
    for (row_id, file, start) in extents {
        let sql = "SELECT bytes FROM extents WHERE rowid = ?";
        if let Ok(index) = files.binary_search_by_key(&file, |(key, ..)| *key)
            && let Ok(bytes) = damaged.query_row(sql, [row_id], |row| row.get::<_, Vec<u8>>(0))
        {
            let (_, area, blob_id) = files[index];
            let sql = "INSERT INTO extents VALUES (?, ?, ?, ?, ?)";
            transaction.execute(sql, (file, area, blob_id, start, bytes))?;
        }
    }
    transaction.commit()
}

/// Replaces the content of the database at `path` by the result of [`save_files`], if there is one.
pub(super) fn restore_files(path: &str) -> rusqlite::Result<()> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE;
    let Ok(copy) = Connection::open_with_flags(format_copy_path(path), flags) else {
        return Ok(());
    };
    let Ok(mut statement) = copy.prepare("SELECT * FROM extents") else {
        return Ok(());
    };
    reset_database(&open_exclusive(path)?)?;
    let database = open_exclusive(path)?;
    database.execute_batch(&format!(
        "PRAGMA journal_mode = DELETE; PRAGMA page_size = {PAGE_BYTES}; PRAGMA auto_vacuum = FULL;
         PRAGMA temp_store = MEMORY; VACUUM; {SCHEMA} PRAGMA wal_autocheckpoint = 128"
    ))?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let (file, area, blob_id, start, bytes): (i64, u8, [u8; 32], i64, Vec<u8>) =
            row.try_into()?;
        let sql = "INSERT INTO files VALUES (?1, ?2, ?3, ?4)
                   ON CONFLICT (key) DO UPDATE SET size = size + ?4";
        database.execute(sql, (file, area, blob_id, bytes.len()))?;
        database.execute("INSERT INTO extents VALUES (?, ?, ?)", (file, start, bytes))?;
    }
    drop(rows);
    drop(statement);
    database.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()))?;
    reset_database(&copy)
}

#[cfg(test)]
mod tests {
    use shardfeed_core::BlobId;

    use super::super::DatabaseStorage;
    use super::*;
    use crate::BlobStorage;

    #[test]
    fn damaged_page_costs_no_later_write_and_no_readable_file() {
        // Pages 1, 5 and 8 hold the schema, the root of `extents` and the content of one file.
        for (page_number, expected_count) in [(1, 0), (3, 3), (4, 3), (5, 0), (6, 3), (8, 2)] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("blobs.sqlite");
            let open_storage = || DatabaseStorage::new(path.to_str().unwrap());
            let get_path = |index| (BlobArea::Own, BlobId([index; 32]));
            let content = vec![7; 4 * PAGE_BYTES];
            let count_readable = |storage: &DatabaseStorage| {
                let read_file =
                    |index| storage.read_range(get_path(index), 0..content.len() as u64);
                (0..4).filter_map(read_file).count()
            };
            let storage = open_storage();
            for index in 0..3 {
                storage.write_range(get_path(index), 0, &content).unwrap();
            }
            drop(storage);
            let mut bytes = std::fs::read(&path).unwrap();
            bytes[(page_number - 1) * PAGE_BYTES..][..4096].fill(0);
            std::fs::write(&path, bytes).unwrap();

            let storage = open_storage();
            storage.write_range(get_path(3), 0, &content).unwrap();
            assert_eq!(
                count_readable(&storage),
                expected_count + 1,
                "{page_number}"
            );
            drop(storage);
            assert_eq!(count_readable(&open_storage()), expected_count + 1);
        }
    }
}
