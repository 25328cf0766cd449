//! The state's file, which runs at the same time may share.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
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
    let is_aside = own.try_exists()? || read(named)?.map_or(Ok(false), |kept| is_foreign(&kept))?;
    Ok(if is_aside { own } else { named.into() })
}

/// The file, present or not, that links lead to. The system first refuses links that go round, or that it distrusts.
fn target_of(path: &Path) -> io::Result<PathBuf> {
    path.try_exists()?;
    if path.is_symlink() { target_of(&path.with_file_name(fs::read_link(path)?)) } else { Ok(path.into()) }
}

fn create(path: &Path) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(0o600).open(path)
}

/// The same lock as the command's. Its holder removes the file, so it counts only while that still has its name.
struct Lock {
    path: PathBuf,
    _file: File,
}

impl Lock {
    fn take(path: PathBuf) -> io::Result<Self> {
        for _ in 0..LONGEST_WAIT.as_millis() / BETWEEN_TRIES.as_millis() {
            let file = match create(&path) {
                Ok(new) => {
                    new.set_permissions(Permissions::from_mode(0o666)).ok(); // Some file systems have no modes.
                    Some(new)
                }
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
                Err(_) => File::options().write(true).open(&path).ok(), // It may be gone, or not yet open to all.
            };
            let Some(file) = file else {
                thread::sleep(BETWEEN_TRIES);
                continue;
            };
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

/// Replaces the file, in one step, by what `change` makes of it. It keeps its owner, its mode and any links to it.
pub fn update(path: &Path, change: impl FnOnce(Option<Vec<u8>>) -> io::Result<Vec<u8>>) -> io::Result<()> {
    let path = &target_of(&std::path::absolute(path)?)?;
    let folder = path.parent().unwrap_or(path);
    fs::create_dir_all(folder)?;
    let _lock = Lock::take(beside(path, ".lock"))?;
    let state = change(read(path)?)?;
    let name = beside(path, ".draft");
    fs::remove_file(&name).ok(); // A killed run's.
    let mut draft = create(&name)?;
    if let Ok(old) = fs::metadata(path) {
        draft.set_permissions(old.permissions()).ok();
        fchown(&draft, Some(old.uid()), Some(old.gid())).ok(); // Only root can give a file away.
    }
    draft.write_all(&state)?;
    draft.sync_all()?;
    fs::rename(name, path)?;
    File::open(folder)?.sync_all() // Or after a power cut the name could be the older state's again.
}
