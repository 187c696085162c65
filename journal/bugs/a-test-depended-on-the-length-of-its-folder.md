# A test depended on the length of its folder's name

**Found by** a whole run of CI, and of the Brian suite, after the test had passed 20 times in a row by itself.

**The fault.** A Brian script with a fork server ended with "AF_UNIX path too long".

**The cause.** The test put `TMPDIR` into its own folder, and the fork server its socket into that. The path had 107 or 108 bytes, by how many digits pytest's counter of runs had. Linux takes 107. Under several workers the folder is longer than alone.

**The fix.** The script gets a short link to that folder. The test is otherwise the same.
