# A store that had lost its oldest files was taken for empty

**How it showed.** A scratch file system purged the files of a run's first launch, and so both of its headers. The same command began at 0 without a word, and deleted all later records and parts, which no backup had.
e943d4d refused such a store, so this came with [format 3](one-run-ruined-the-next.md).

**Found by.** A tester of the operator's tools.

**Cause.** What had an identity and no header counted as the rest of a removal. A removal left no sign of itself.

**Fix.** A removal writes the mark `probes/ID-being-removed` before it takes the headers, and deletes it last. Two records in a row by one writer, with neither a header nor a mark, are a lost log, which launches and readers refuse.
`remove` and `--overwrite` delete them. Each process of a removed run may write one record late, so fewer prove nothing.

**Test.** `nor_is_a_store_that_has_lost_its_oldest_files`. `a_removal_that_is_cut_short_leaves_the_whole_run_or_none` shows that the mark is there when it is needed.

**Cost.** A removal makes one more write, listing and deletion, and in a directory a sync of the log's folder for each record, of which only the first has anything to write. If a full store takes no mark and the removal is cut short, it has to be repeated before the next launch.

**Tried in vain.** At first any failure to write the mark was passed over, and the records were listed only once. In 14 of 2,000 schedules a reader then took a removal for a loss.
Now only a full store excuses the mark, and the records are listed again once the header has gone. In one more schedule, late records formed a row.

**Found later,** by a tester of that fix. A fork, or a sweep of forks, no longer resumed once its parent had been purged so. A parent whose log is lost or damaged now counts as deleted
(`a_fork_resumes_though_its_parent_has_lost_records` and `a_sweep_goes_on_after_its_warm_up_has_lost_its_oldest_files`). And `sweep --overwrite` failed for such a store, which `list` and `prune` passed over in silence.
The sweep now replaces it, and the others warn of it (`a_run_that_has_lost_its_oldest_files_is_replaced_only_with_overwrite`). `prune` still leaves it to `remove`, since no filter can judge a run without its header.

**Found later,** by the author of that fix. A purge that left only the last record was not noticed, and the next launch deleted that window with its state. Now a record also proves a loss if the first part of a share of its state is there.
No late record can do that: a writer looks for the header once that part is durable, and a removal lists the parts again once the header has gone. The first test has that case now, and
`a_commit_that_a_removed_run_still_got_does_not_pass_for_the_rest_of_a_purge` shows the other side. It costs each machine one more small read in each window, and a removal lists the store twice.
At first the leader made that read before each commit. That lengthened the chain of commits by a third, and failed `windows_are_saved_side_by_side_when_the_store_is_slower_than_they_are`.
A place still counts as empty if no record has such a part, and no two are in a row by one writer. A purge by age has then left no state to go on from, and no spikes of a whole window.

A removal that was repeated [could leave records without its mark](a-power-cut-undid-a-removal.md).

**Found later,** by a tester of the operator's tools. A move that was cut short after `headers/` and `log/` left all parts and no record, and the next launch deleted them. Now spikes of two or more windows without a header or a mark are a lost log too
(`nor_is_one_whose_move_was_cut_short`). A landmark keeps the machines of a removed run from writing that much, so the simulation's medium, which has none, is exempt. It costs a listing of the folders in `spikes/` of a place without a run.
The parts of a single window still count as leftovers, since a machine that was paused can leave just those.

A tester of that fix cut the move short in `state/`, and a launch deleted a fork's first state, which nothing can compute again once the parent is gone. That state beside any later part of its run now counts as a lost log too
(`nor_is_a_fork_of_which_only_the_states_are_still_to_be_moved`), for a listing of the folders in `state/`. The first state alone is just what a launch has copied before it creates its run, and the last state alone what a paused machine leaves.
So readers take those for no run.

**The rest of that,** for the parts of one window and for a last state. It is only the launch that deletes them, so that now asks before it creates a run: any part of an epoch or a repair without a header or a mark is refused, with the same remedy.
`list` and `prune` warn of it, and `--overwrite` replaces it. A removal now marks each run that has such parts, and not only those with records. The test is `nor_does_a_launch_delete_a_single_window_or_a_lone_state`.
The cost is a second listing of `spikes/` and `state/` for a new run, and a refusal until `remove` is repeated if a process of a removed run does leave a part. To keep that rare, a directory looks for its landmark again once a part's temporary file
exists, which is one more small read. S3 takes such a part back, unless its process has ended when it arrives.

**Tried in vain,** on paper. Having readers refuse those parts too, which would turn a harmless late write into damage. And a mark that stays after `remove --force`, which would pass a restored backup off as removed.

**The last of that,** for a fork's first state with no other part. A launch that is killed while it copies that state left the very same files, and the same command has to go on after that.
So a launch now writes the mark `probes/ID-being-forked` before the first part, and deletes it once the run has its header. A first state without a header or a mark is refused like any other part, and `remove` takes it.
The mark is a draft like the parts, and is discarded after them. So each race in `drafts.rs` can at worst end in a refusal. The tests are `nor_the_first_state_of_a_fork` and, for the other side, `but_a_launch_that_was_killed_before_it_had_created_its_fork_is_given_again`.
It costs a fork one more write and one more deletion. An unfinished copy without a mark is refused until `ranvier remove` is given: that of an earlier build, or one that a paused launch went on with after another run had come and gone.
A fork that was killed between its header and that deletion keeps its mark, and is protected only if the mark has been moved with the rest.
