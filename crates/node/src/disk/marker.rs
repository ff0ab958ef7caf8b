//! The marker of a clean stop, by which a store knows that its folder is as its last process left it.
//!
//! It lists the length and the time of change of the state file and of each file of the log. So a
//! folder that was restored in part, or copied while in use, has no marker that fits.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::{LOG_FOLDER, STATE_FILE};

const FILE: &str = "stopped";

/// Writes the marker when it is dropped, which must be after the last write to the folder.
pub struct Marker {
    data: PathBuf,
    /// Until this process has saved something, the state is that of an earlier one.
    pub has_saved: bool,
}

impl Marker {
    pub fn new(data: &Path) -> Self {
        Self { data: data.to_owned(), has_saved: false }
    }

    /// Removes the marker, and returns whether it fitted. Call before anything is opened.
    pub fn take(data: &Path) -> bool {
        let (path, found) = (data.join(FILE), describe(data));
        let marker =
            fs::read_to_string(&path).and_then(|text| fs::remove_file(path).map(|()| text));
        marker.is_ok_and(|marker| found.is_ok_and(|found| found == marker))
    }
}

impl Drop for Marker {
    fn drop(&mut self) {
        // It is not synced: one that is lost or cut short only costs the next start a catch-up.
        if self.has_saved
            && let Err(error) =
                describe(&self.data).and_then(|it| fs::write(self.data.join(FILE), it))
        {
            tracing::warn!(%error, "cannot mark the data folder as cleanly stopped");
        }
    }
}

fn describe(data: &Path) -> io::Result<String> {
    let log = fs::read_dir(data.join(LOG_FOLDER))?;
    let log = log.map(|entry| Ok(Path::new(LOG_FOLDER).join(entry?.file_name())));
    let mut names = log.chain([Ok(STATE_FILE.into())]).collect::<io::Result<Vec<_>>>()?;
    names.sort();
    let mut text = String::new();
    for name in names {
        let file = fs::metadata(data.join(&name))?;
        let changed = file.modified()?.duration_since(std::time::UNIX_EPOCH).unwrap_or_default();
        _ = writeln!(text, "{} {} {}", name.display(), file.len(), changed.as_nanos());
    }
    Ok(text + "end\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_marker_counts_once_and_only_for_the_folder_as_it_was_left() {
        let folder = tempfile::tempdir().unwrap();
        let (data, log) = (folder.path(), folder.path().join(LOG_FOLDER));
        let stop = |has_saved| drop(Marker { data: data.to_owned(), has_saved });
        fs::create_dir(&log).unwrap();
        fs::write(data.join(STATE_FILE), "state").unwrap();
        fs::write(log.join("1"), "messages").unwrap();

        stop(true);
        assert!(Marker::take(data) && !Marker::take(data));
        stop(false);
        assert!(!Marker::take(data));
        stop(true);
        fs::write(log.join("1"), "fewer").unwrap();
        assert!(!Marker::take(data));
        stop(true);
        fs::remove_file(log.join("1")).unwrap();
        assert!(!Marker::take(data));
    }
}
