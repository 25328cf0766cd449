//! The state's file, which runs at the same time may share.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

const LONGEST_WAIT: Duration = Duration::from_secs(60);
const BETWEEN_TRIES: Duration = Duration::from_millis(20);

pub fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn beside(path: &Path, ending: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(ending);
    name.into()
}

/// As driftway_state_suffix describes it.
pub fn own_path(named: &Path, suffix: &str, is_foreign: impl FnOnce(&[u8]) -> io::Result<bool>) -> io::Result<PathBuf> {
    let own = beside(named, suffix);
    let is_aside = own.exists() || read(named)?.map_or(Ok(false), |kept| is_foreign(&kept))?;
    Ok(if is_aside { own } else { named.into() })
}

fn create(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path)
}

/// The same lock as the command's. Its holder removes the file, so it counts only while that still has its name.
struct Lock {
    path: PathBuf,
    _file: File,
}

impl Lock {
    fn take(path: PathBuf) -> io::Result<Self> {
        for _ in 0..LONGEST_WAIT.as_millis() / BETWEEN_TRIES.as_millis() {
            let file = create(&path)?;
            let held = file.metadata()?;
            match file.try_lock() {
                Ok(()) if fs::metadata(&path).is_ok_and(|named| named.ino() == held.ino()) => {
                    return Ok(Self { path, _file: file });
                }
                Err(TryLockError::Error(error)) => return Err(error),
                _ => thread::sleep(BETWEEN_TRIES),
            }
        }
        Err(io::Error::other(format!(
            "another run has held {} for {LONGEST_WAIT:?}. It may be stopped",
            path.display()
        )))
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}

/// Replaces the file, in one step, by what `change` makes of it.
pub fn update(path: &Path, change: impl FnOnce(Option<Vec<u8>>) -> io::Result<Vec<u8>>) -> io::Result<()> {
    let path = &std::path::absolute(path)?;
    let folder = path.parent().unwrap_or(path);
    fs::create_dir_all(folder)?;
    let _lock = Lock::take(beside(path, ".lock"))?;
    let state = change(read(path)?)?;
    let name = beside(path, ".draft");
    let mut draft = create(&name)?;
    draft.write_all(&state)?;
    draft.sync_all()?;
    fs::rename(name, path)?;
    File::open(folder)?.sync_all() // Or after a power cut the name could be the older state's again.
}
