# Whoever could write to a sweep's folder chose its script, and could empty other files

**How it showed.** A colleague replaced the script in `.sweep`, and the next sweep submitted it under the user's name. A link in the place of the
sweep's lock, or of the file that `--trace` was about to make, had its target emptied.

**Found by.** The audit of e943d4d.

**Cause.** A file that had the right name was trusted, and `File::create` follows links.

**Fix.** The script is a private temporary file, of which Slurm keeps a copy. A run checks the copy of its model against the hash in its name. The
lock and all else in that folder are opened without following a link, the timeline is always a new file, and a sweep overwrites no store that is a
link.

That left the tasks' logs, which Slurm opened in that folder under names that anybody can foresee, and through any link. Now Slurm is given `/dev/null`, and the script
makes its log as a new file.

**Test.** `who_can_write_to_a_sweeps_folder_chooses_neither_its_script_nor_its_model`, `a_link_in_the_place_of_the_lock_is_not_followed`
and `a_link_in_the_place_of_a_task_s_log_is_not_followed` in
`sweeps.rs`, and `a_link_with_the_name_of_the_timeline_is_not_followed` in `trace.rs`.

**Cost.** The script is no longer in the folder. `scontrol write batch_script` shows it. A task that is queued again begins its log anew, and what Slurm says to the script
itself, and not to its step, is lost.
