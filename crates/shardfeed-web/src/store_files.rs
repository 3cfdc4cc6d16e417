//! The store's files in the origin-private file system, and the replacement of a damaged database.
//!
//! While the marker exists, opening the store renames the database and builds a new one from it, so a
//! rebuild that is interrupted starts again.

use std::cell::OnceCell;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::rc::Rc;

use shardfeed_core::SeededRng;
use shardfeed_store::{DATABASE_FILE_NAME, HostFiles, Store, StoreError};
use sqlite_wasm_rs::vfs::VfsFilesManager;
use sqlite_wasm_rs::vfs::transfer::{DbTransfer, ExportSource};
use sqlite_wasm_vfs::sahpool::{self, OpfsSAHPoolCfg, OpfsSAHPoolUtil};
use wasm_bindgen::JsError;

use crate::driver::Host;

const WAL_NAME: &str = "store.sqlite-wal";
const WAL_HEADER_BYTES: usize = 32;
const WAL_BUFFER_BYTES: usize = 1 << 20;
const MARKER_NAME: &str = "damaged.marker";
const DAMAGED_DATABASE_NAME: &str = "damaged.sqlite";
const DAMAGED_WAL_NAME: &str = "damaged.wal";
/// Those three, two databases with their WALs, the value backup, a journal, the reserve for deletions, and
/// the salvaged files with their journal.
const FILE_COUNT: usize = 12;
const HOST_FILES: HostFiles = HostFiles {
    // The pool exports no file that SQLite has open, so the host reads it.
    read_wal_header: || call_host(|host| host.read_file_prefix(WAL_NAME, WAL_HEADER_BYTES)),
    read_commit_record: || call_host(Host::read_commit_record),
    write_commit_record: |content, must_sync| {
        call_host(|host| host.write_commit_record(content, must_sync));
    },
};

thread_local! {
    /// The pool is not `Send`, which a [`PoolFile`] must be.
    static POOL: OnceCell<Rc<OpfsSAHPoolUtil>> = const { OnceCell::new() };
    /// Neither is the host, which a [`Store`] calls.
    static HOST: OnceCell<Host> = const { OnceCell::new() };
}

/// Reads a file of the pool that SQLite does not have open.
struct PoolFile {
    name: &'static str,
    size: u64,
    offset: u64,
}

/// Opens the store, and rebuilds it if it is damaged.
pub(crate) async fn open_store(host: Host, rng: &mut SeededRng) -> Result<Store, JsError> {
    HOST.with(|cell| drop(cell.set(host)));
    let pool = sahpool::install::<sqlite_wasm_rs::WasmOsCallback>(&OpfsSAHPoolCfg::default(), true)
        .await?;
    let pool = POOL.with(|cell| cell.get_or_init(|| Rc::new(pool)).clone());
    // This fails on a full disk, and only a rebuild or the value backup needs more than the default capacity.
    drop(pool.ensure_capacity(FILE_COUNT).await);
    // Opening would create a new user, whose keys would replace the copy.
    let is_lost =
        pool.contains(Store::VALUE_BACKUP_DATABASE_NAME)? && !pool.contains(DATABASE_FILE_NAME)?;
    let wal_file = open_file(&pool, WAL_NAME)?;
    let intact = (!is_lost && !pool.contains(MARKER_NAME)?).then(|| {
        if let Some(file) = wal_file {
            let reader = BufReader::with_capacity(WAL_BUFFER_BYTES, file);
            Store::check_hosted_wal(reader, HOST_FILES)?;
        }
        Store::open_hosted(HOST_FILES, rng)
    });
    let store = match intact {
        None | Some(Err(StoreError::Damaged(_))) => rebuild_store(&pool, rng)?,
        Some(result) => result?,
    };
    for name in [MARKER_NAME, DAMAGED_WAL_NAME, DAMAGED_DATABASE_NAME] {
        pool.remove(name)?;
    }
    Ok(store)
}

fn call_host<T: Default>(operation: impl FnOnce(&Host) -> T) -> T {
    HOST.with(|cell| cell.get().map(operation).unwrap_or_default())
}

/// Makes the next [`open_store`] rebuild the store.
pub(crate) fn mark_damaged() -> Result<(), JsError> {
    Ok(rusqlite::Connection::open(MARKER_NAME).map(drop)?)
}

fn rebuild_store(pool: &OpfsSAHPoolUtil, rng: &mut SeededRng) -> Result<Store, JsError> {
    tracing::error!("the store is damaged; rebuilding it");
    mark_damaged()?;
    move_database(pool)?;
    let [database_file, wal_file] =
        [DAMAGED_DATABASE_NAME, DAMAGED_WAL_NAME].map(|name| open_file(pool, name));
    let result = Store::rebuild_hosted(database_file?, wal_file?, HOST_FILES, rng);
    Ok(result.inspect_err(|_| drop(move_database(pool)))?)
}

fn open_file(pool: &OpfsSAHPoolUtil, name: &'static str) -> Result<Option<PoolFile>, JsError> {
    if !pool.contains(name)? {
        return Ok(None);
    }
    let size = pool.open_export(name)?.size();
    Ok(Some(PoolFile {
        name,
        size,
        offset: 0,
    }))
}

/// Renames the database. If that is already done, it removes the files of an interrupted rebuild.
fn move_database(pool: &OpfsSAHPoolUtil) -> Result<(), JsError> {
    let is_moved = pool.contains(DAMAGED_DATABASE_NAME)?;
    for (suffix, damaged_name) in [("-wal", DAMAGED_WAL_NAME), ("", DAMAGED_DATABASE_NAME)] {
        let name = format!("{DATABASE_FILE_NAME}{suffix}");
        if is_moved {
            pool.remove(&name)?;
        } else if pool.contains(&name)? {
            pool.rename(&name, damaged_name)?;
        }
    }
    Ok(())
}

impl Read for PoolFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let pool = (POOL.with(|cell| cell.get().cloned())).ok_or(io::ErrorKind::NotFound)?;
        let byte_count = (pool.open_export(self.name))
            .and_then(|mut source| source.read_at(self.offset, buffer))
            .map_err(|error| io::Error::other(error.to_string()))?;
        self.offset += byte_count as u64;
        Ok(byte_count)
    }
}

impl Seek for PoolFile {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        let offset = match position {
            SeekFrom::Start(offset) => Some(offset),
            SeekFrom::End(delta) => self.size.checked_add_signed(delta),
            SeekFrom::Current(delta) => self.offset.checked_add_signed(delta),
        };
        self.offset = offset.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.offset)
    }
}
