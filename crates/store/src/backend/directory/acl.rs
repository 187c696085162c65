//! Who may do what to a file: its POSIX access control list, of which plain mode bits are the simplest case.

use std::collections::BTreeMap;
use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use bytes::{Buf, BufMut};
use xattr::FileExt;

pub const READ: u16 = 4;
pub const WRITE: u16 = 2;
pub const SEARCH: u16 = 1;

/// Where Linux keeps a list: a version, and then a tag, the rights and an id for each entry.
const ATTRIBUTE: &str = "system.posix_acl_access";
const VERSION: u32 = 2;
const ENTRY_BYTES: usize = 8;
const NO_ID: u32 = u32::MAX;

mod tag {
    pub const OWNER: u16 = 1;
    pub const USER: u16 = 2;
    pub const OWNING_GROUP: u16 = 4;
    pub const GROUP: u16 = 8;
    pub const MASK: u16 = 16;
    pub const OTHERS: u16 = 32;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Who {
    User(u32),
    Group(u32),
    Others,
}

/// The rights that hold, after any mask. A file's owner and group are named by their ids like anyone else, so that the
/// lists of two files can be compared.
pub type Acl = BTreeMap<Who, u16>;

/// Also says whether the file has more than mode bits.
pub fn read(file: &File) -> io::Result<(Acl, bool)> {
    let status = file.metadata()?;
    let bits = |shift: u32| (status.mode() >> shift & 7) as u16;
    // If there is a list, the bits for the group are its mask.
    let (owner, mask) = (Who::User(status.uid()), bits(3));
    let list = list_of(file);
    let mut acl = Acl::from([(Who::Group(status.gid()), if list.is_some() { 0 } else { mask })]);
    for mut entry in list.iter().filter_map(|list| list.get(4..)).flat_map(|it| it.chunks_exact(ENTRY_BYTES))
    {
        let (tag, rights, id) = (entry.get_u16_le(), entry.get_u16_le(), entry.get_u32_le());
        let who = match tag {
            tag::USER => Who::User(id),
            tag::OWNING_GROUP => Who::Group(status.gid()),
            tag::GROUP => Who::Group(id),
            _ => continue,
        };
        *acl.entry(who).or_default() |= rights & mask;
    }
    acl.extend([(owner, bits(6)), (Who::Others, bits(0))]);
    Ok((acl, list.is_some()))
}

/// Replaces the rights to a file. Where there are no lists, only its owner, its group and the others get theirs.
pub fn write(file: &File, mut acl: Acl) -> io::Result<()> {
    let status = file.metadata()?;
    let [owner, group, others] = [Who::User(status.uid()), Who::Group(status.gid()), Who::Others]
        .map(|who| acl.remove(&who).unwrap_or(0));
    let set_mode = || {
        let mode = status.mode() & !0o777 | u32::from(owner << 6 | group << 3 | others);
        file.set_permissions(Permissions::from_mode(mode))
    };
    if acl.is_empty() && list_of(file).is_none() {
        return set_mode();
    }
    let mut entries =
        vec![(tag::OWNER, NO_ID, owner), (tag::OWNING_GROUP, NO_ID, group), (tag::OTHERS, NO_ID, others)];
    entries.extend(acl.iter().filter_map(|(who, &rights)| match *who {
        Who::User(id) => Some((tag::USER, id, rights)),
        Who::Group(id) => Some((tag::GROUP, id, rights)),
        Who::Others => None,
    }));
    if !acl.is_empty() {
        entries.push((tag::MASK, NO_ID, acl.values().fold(group, |mask, rights| mask | rights)));
    }
    entries.sort_unstable();
    let mut list = VERSION.to_le_bytes().to_vec();
    for (tag, id, rights) in entries {
        list.put_u16_le(tag);
        list.put_u16_le(rights);
        list.put_u32_le(id);
    }
    match file.set_xattr(ATTRIBUTE, &list) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => set_mode(),
        outcome => outcome,
    }
}

/// File systems that have no lists say so with various errors.
fn list_of(file: &File) -> Option<Vec<u8>> {
    file.get_xattr(ATTRIBUTE).ok().flatten()
}
