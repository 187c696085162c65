# A repair left a damaged secret, and refused a list that had been recompressed

**Found by** an independent search of the operator's tools, and by a tester of the repair.

**How it showed.** An empty secret passed `verify --repair`, and the next launch failed. And a damaged copy of a list was not repaired from its file once that had been compressed anew, although a launch takes such a file.

**Cause.** `verify` did not read the secret. And a copy had to match the footer of the first file as well as its rows.

**Fix.** `verify` reports a secret of the wrong length to those who may read it, and a repair deletes it. A copy is sound if it has the list's rows.
The original must still match to the footer before it stands in for a copy, since ranks read by the row groups that their launch has seen. For the same reason a launch that has the first file puts that back.

**Test.** `tests/operating/test_repairs.py`.

**Cost.** One more read for `verify`. A copy in another encoding is read once more whenever it is opened.
