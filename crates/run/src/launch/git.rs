//! What a git repository has checked out.
//!
//! The repository may be a colleague's, and its settings can name programs, such as a file system monitor or a filter.
//! The `git` command runs those. libgit2 knows neither, so the repository is only ever read.

use std::path::Path;

use git2::{Repository, RepositoryOpenFlags, StatusOptions};
use ranvier_store::GitState;

/// The state of the repository that holds `folder`. `None` if there is none, or before its first commit.
pub fn git_state(folder: &Path) -> Option<GitState> {
    let no_ceilings: [&Path; 0] = [];
    let repository = Repository::open_ext(folder, RepositoryOpenFlags::FROM_ENV, no_ceilings).ok()?;
    let commit = repository.head().ok()?.target()?.to_string();
    let changes = repository.statuses(Some(StatusOptions::new().include_untracked(false)));
    // Files that could not be compared are not known to be those of the commit.
    Some(GitState { commit, modified: !changes.is_ok_and(|changes| changes.is_empty()) })
}
