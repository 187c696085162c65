# The two steps of a removal ended with 0 without removing

**How it showed.** For a live run, the inner command of `ranvier remove STORE --retired $(ranvier remove STORE)` was refused. The outer one found no retired run, and ended with 0, also under `set -e`.

**Found by.** An independent test of the changelog's upgrade steps.

**Cause.** The shell drops the inner exit code, and `--retired` without names failed only if there was something to list.

**Fix.** A `remove` that fails prints `not-removed` in place of the names, unless it prints to a terminal. The outer command refuses that word, whatever the reason was, and deletes nothing.

**Tried first.** A bare `--retired` failed if the store had a current run. That broke scripts which give the names from `status --json`, whenever there were none. A test of this project was one of them.

**Test.** `test_the_two_steps_of_a_removal_fail_if_the_first_is_refused`.
