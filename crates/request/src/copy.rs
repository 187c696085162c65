//! A sweep's copy of a model, which its runs read from a folder that colleagues may be able to write.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use nix::libc::{O_NOFOLLOW, O_NONBLOCK};
use ranvier_model::Model;

use crate::Error;

/// Reads a copy, which has to be what its name says. It names its connection lists by their contents, and reads none.
pub fn read_copy(path: &Path) -> Result<Model, Error> {
    match read_plain_file(path) {
        Ok(text) if path.ends_with(name_of_copy(&text)) => Ok(Model::from_json(&text)?),
        _ => Err(Error::Refused(format!(
            "the sweep's copy of the model, {}, is gone or was changed; give the sweep's command again",
            path.display()
        ))),
    }
}

/// The name of the copy of a model with this JSON `text`.
pub fn name_of_copy(text: &str) -> String {
    format!("{}.json", &blake3::hash(text.as_bytes()).to_hex()[..32])
}

/// Reads a file without following a link or waiting on a pipe.
pub fn read_plain_file(path: &Path) -> io::Result<String> {
    let mut bytes = Vec::new();
    File::options().read(true).custom_flags(O_NOFOLLOW | O_NONBLOCK).open(path)?.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}
