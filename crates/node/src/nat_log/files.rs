//! Finding the NAT logs under a folder, and opening them however they are compressed.

use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use flate2::read::MultiGzDecoder;
use lzma_rust2::XzReader;

use super::EXTENSION;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Encoding {
    Plain,
    Gzip,
    Xz,
    Zstd,
}

pub struct LogFile {
    pub path: PathBuf,
    pub encoding: Encoding,
}

impl LogFile {
    /// Those in this folder and the folders below it, in the order of their paths. A folder below that cannot be
    /// read is left out: what is missing becomes a gap, and must not keep the rest from being pruned.
    pub fn under(dir: &Path) -> Result<Vec<Self>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(dir).with_context(|| format!("cannot read the folder {}", dir.display()))? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                match Self::under(&entry.path()) {
                    Ok(below) => files.extend(below),
                    // Only root may read that of a mounted volume.
                    Err(_) if entry.file_name() == "lost+found" => {}
                    Err(error) => eprintln!("warning: {error:#}"),
                }
            } else {
                files.extend(Self::named(entry.path()));
            }
        }
        files.sort_by(|one, other| one.path.cmp(&other.path));
        Ok(files)
    }

    fn named(path: PathBuf) -> Option<Self> {
        let encoding = match path.to_string_lossy().rsplit_once(&format!(".{EXTENSION}"))?.1 {
            "" => Encoding::Plain,
            ".gz" => Encoding::Gzip,
            ".xz" => Encoding::Xz,
            ".zst" => Encoding::Zstd,
            _ => return None,
        };
        Some(Self { path, encoding })
    }

    pub fn open(&self) -> io::Result<Box<dyn Read>> {
        let file = File::open(&self.path)?;
        Ok(match self.encoding {
            Encoding::Plain => Box::new(file),
            Encoding::Gzip => Box::new(MultiGzDecoder::new(file)),
            Encoding::Xz => Box::new(XzReader::new(BufReader::new(file), true)),
            Encoding::Zstd => Box::new(zstd::Decoder::new(file)?),
        })
    }
}
