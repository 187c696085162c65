# A heartbeat hid a lost last record

**Found by** an independent test of the fixes of removals, and an independent search of the operator's tools.

**How it showed.** A run that had once been killed read as a shorter one after it lost its last record, and a launch wrote over that commit. The last record before a kill or Ctrl-C often had no copy.
The other way round, a backup whose run had ended during the copy was refused. And `--overwrite` retired the right run for a lost record whose copy was there.

**Cause.** Copies beyond the log's end counted as damage unless the run had a heartbeat, which was a guess at whether the store is a backup. Copies were written every 100 ms.

**Fix.** No guess is needed. Readers take such a copy for its record if its spikes are there, which is right in both cases, and a launch puts the record back.
A record is copied as a part of appending it, so before the state that it replaces is deleted. `--overwrite` mends records before it gives a run up.
A sound copy now also comes before a corrected original, since two flipped bits in a long header can look like one.

**What stays.** A kill can fall between a record and its copy, until the next launch or repair. Writing the copy first does not help, since it could be that of a writer who then loses the race.
A backup that has neither the record nor the copy of a commit that fell into it still needs `verify --repair`. If an epoch began then, it looks just like a log that has lost its end, and is refused.
The advice for that case named whole folders, which retired runs share. It now names the run's own files.

**Test.** `crates/cli/tests/processes/evidence.rs`.

**Cost.** A commit waits for its copy: one unsynced write in a directory, three calls on S3.
