# The store's copy of a list failed to stand in for its file

**How it showed.** On S3, a machine ended if a cleaner had taken the folder with its download. If the list's own file hung, as on a lost mount, the machine waited for it without a word. And a missing `TMPDIR` got a
resume from the store refused although nothing had to be downloaded.

**Found by.** A tester of the core.

**Cause.** Downloads went to a folder that was made once and beforehand. The check of the file had no end.

**Fix.** Each download is a temporary file of its own, made when it is needed. If the check takes over 16 s, the copies are downloaded beside it, and whichever ends first counts.

**Test.** `test_ranks_go_on_with_one_copy_of_a_list_between_unions` and `test_ranks_whose_list_is_sound_need_no_folder_for_downloads` in `tests/package/test_s3.py`.

**Cost.** After two losses without a commit, a list that takes over 16 s to read may be downloaded needlessly.

**Found later.** A tester of that fix found that 4 of 50 stops during a download left its file, since the thread that owned it outlived the process. The machine now owns each download from its first byte.
`a_stop_deletes_a_download_whose_thread_has_yet_to_notice` shows it.
