//! What a git repository has checked out.
//!
//! The repository may be a colleague's, and its settings can name programs, such as a file system monitor or a filter.
//! The `git` command runs those. libgit2 knows neither, so the repository is only ever read.

use std::path::Path;

use git2::{
    IndexEntryExtendedFlag, Repository, RepositoryOpenFlags, Status, StatusEntry, StatusOptions,
    SubmoduleIgnore, SubmoduleStatus,
};
use ranvier_store::GitState;

/// The state of the repository that holds `folder`. `None` if there is none, or before its first commit.
pub fn git_state(folder: &Path) -> Option<GitState> {
    let no_ceilings: [&Path; 0] = [];
    let repository = Repository::open_ext(folder, RepositoryOpenFlags::FROM_ENV, no_ceilings).ok()?;
    // `HEAD` may be a link to a private file, whose digits name no commit.
    let commit = repository.head().ok()?.peel_to_commit().ok()?.id().to_string();
    // libgit2 cannot read a split or a sparse index.
    let changes = repository.statuses(Some(StatusOptions::new().include_untracked(false))).ok();
    let modified =
        changes.map(|changes| changes.iter().any(|it| is_no_change(&repository, &it) != Some(true)));
    Some(GitState { commit, modified })
}

/// Unlike git, libgit2 reports the files that a sparse checkout leaves out, and a submodule that has untracked files.
fn is_no_change(repository: &Repository, entry: &StatusEntry) -> Option<bool> {
    let path = entry.index_to_workdir()?.old_file().path()?;
    if entry.status() == Status::WT_DELETED {
        let flags = repository.index().ok()?.get_path(path, 0)?.flags_extended;
        return Some(IndexEntryExtendedFlag::from_bits_truncate(flags).is_skip_worktree());
    }
    let unchanged = SubmoduleStatus::IN_HEAD
        | SubmoduleStatus::IN_INDEX
        | SubmoduleStatus::IN_CONFIG
        | SubmoduleStatus::IN_WD;
    Some(repository.submodule_status(path.to_str()?, SubmoduleIgnore::Untracked).ok()? == unchanged)
}
