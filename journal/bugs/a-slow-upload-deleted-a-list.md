# A slow machine deleted the only copy of a connection list

**How it showed.** On S3, two machines uploaded a list with new weights. One committed windows with it, and the user wrote the file again for the next experiment. When the other's upload ended, it deleted the copy.
The run could then be neither resumed nor repaired.

**Found by.** A tester of the core.

**Cause.** After its upload a machine checked its own file, and deleted the key if that had changed, whoever had written the object. Bytes that were read during the change could also replace a sound copy.

**Fix.** On S3 the file is checked after it has been read and before the object is shown, by the PUT or by the completion of its pieces. So only sound bytes ever get that key, and nothing has to be deleted.

**Test.** `a_sound_copy_stays_if_its_file_is_written_again_during_a_slow_upload` in `crates/store/tests/store/lists.rs`, and `a_file_that_fails_its_check_is_never_shown`.

**Cost.** None: the check has only moved.

**Found later.** A tester of that fix changed a list of 300 MB and put it back while its pieces were sent, and a damaged copy was shown. The check now also compares the file's length and `ctime`, and the upload begins again if those differ.
A third tester found that a repair then tried again for ever, since each try was held to the first `ctime`. Each is now held to that of the check before it. `a_list_that_is_changed_and_put_back_during_its_upload_is_sent_once_more` shows both.
