//! A split or a sparse index, which libgit2 cannot read. The reader that is used instead reads nothing but index files.

use git2::{
    Index, IndexEntry, IndexEntryExtendedFlag, IndexTime, ObjectFormat, ObjectType, Oid, Repository,
    TreeEntry,
};
use gix_index::entry::{Flags, Stat};
use gix_index::hash::Kind;

/// The repository's index with an entry for each file, in memory only.
pub fn whole_index(repository: &Repository) -> Option<Index> {
    let format = repository.object_format();
    let kind = if format == ObjectFormat::Sha1 { Kind::Sha1 } else { Kind::Sha256 };
    let options = gix_index::decode::Options { thread_limit: Some(1), ..Default::default() };
    let file = gix_index::File::at(repository.path().join("index"), kind, false, options).ok()?;
    let mut index = Index::new_ext(format).ok()?;
    for entry in file.entries() {
        let (id, path) = (Oid::from_bytes(entry.id.as_bytes()).ok()?, entry.path(&file));
        if entry.mode.is_sparse() {
            add_left_out(&mut index, repository, id, path)?;
            continue;
        }
        // A file that was written in the same second as the index may have been written again, so its time tells nothing.
        let is_racy = i64::from(entry.stat.mtime.secs) >= file.timestamp().unix_seconds();
        let stat = if is_racy { Stat { size: entry.stat.size, ..Stat::default() } } else { entry.stat };
        index.add(&index_entry(path.to_vec(), id, entry.mode.bits(), entry.flags, stat)).ok()?;
    }
    Some(index)
}

/// Adds the files of a `folder` that a sparse checkout leaves out. Its path ends with a slash.
fn add_left_out(index: &mut Index, repository: &Repository, tree: Oid, folder: &[u8]) -> Option<()> {
    let mut folders = vec![(tree, folder.to_vec())];
    while let Some((tree, folder)) = folders.pop() {
        let path_of = |entry: &TreeEntry| [&folder, entry.name_bytes()].concat();
        for entry in &repository.find_tree(tree).ok()? {
            if entry.kind() == Some(ObjectType::Tree) {
                folders.push((entry.id(), [&path_of(&entry), &b"/"[..]].concat()));
            } else {
                let (mode, flags) = (entry.filemode().cast_unsigned(), Flags::SKIP_WORKTREE);
                index.add(&index_entry(path_of(&entry), entry.id(), mode, flags, Stat::default())).ok()?;
            }
        }
    }
    Some(())
}

fn index_entry(path: Vec<u8>, id: Oid, mode: u32, flags: Flags, stat: Stat) -> IndexEntry {
    let Stat { mtime, ctime, dev, ino, uid, gid, size } = stat;
    let [mtime, ctime] = [mtime, ctime].map(|it| IndexTime::new(it.secs.cast_signed(), it.nsecs));
    // Both libraries have the flags as in the file: 16 bits, and 16 extended ones above them.
    let extended = IndexEntryExtendedFlag::INTENT_TO_ADD | IndexEntryExtendedFlag::SKIP_WORKTREE;
    let (flags, flags_extended) = (flags.bits() as u16, (flags.bits() >> 16) as u16 & extended.bits());
    IndexEntry { ctime, mtime, dev, ino, mode, uid, gid, file_size: size, id, flags, flags_extended, path }
}
