# A follower of an unfinished run waited for ever in a shorter backup

**How it showed.** `it_does_not_wait_in_a_backup_that_is_shorter` hung twice on a busy host.

**Found by.** The full checks.

**Cause.** The test made its backup by deleting the last record, but left that record's copy, which rightly stands in for it. And while a log was unfinished, a follower looked only for further records.
Which of the two made those runs hang was not recorded.

**Fix.** The follower now and then confirms the last record that it has read. The test deletes the copy too.

**Test.** That one, which meets an unfinished log only if its kill comes late.
