//! The state's file, which runs at the same time may share.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

pub fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn create_beside(path: &Path, ending: &str) -> io::Result<(File, PathBuf)> {
    let mut name = path.as_os_str().to_owned();
    name.push(ending);
    Ok((File::options().write(true).create(true).truncate(true).mode(0o600).open(&name)?, name.into()))
}

/// Replaces the file, in one step, by what `change` makes of it.
pub fn update(path: &Path, change: impl FnOnce(Option<Vec<u8>>) -> io::Result<Vec<u8>>) -> io::Result<()> {
    path.parent().map(fs::create_dir_all).transpose()?;
    let (lock, _) = create_beside(path, ".lock")?;
    lock.lock()?;
    let state = change(read(path)?)?;
    let (mut draft, name) = create_beside(path, ".draft")?;
    draft.write_all(&state)?;
    draft.sync_all()?;
    fs::rename(name, path)
}
