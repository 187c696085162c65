# One passing error of S3 ended a command

**How it showed.** A single 503 ended a reader, cost a repair its work, or left half a run behind `--overwrite`. A 409 on the run header ended a launch with "there is no run". An object with two slashes in its key
made a launch wait for ever.

**Found by.** The audit of e943d4d.

**Cause.** The client's own retries are off, so that the protocol can fail over, and only the protocol and `--follow` made their own. A 409 was taken for "exists", and a listing that the client cannot parse for a service that does not answer.

**Fix.** A store that is opened by its location tries such a call again, with pauses that double, for up to 5 s. The protocol asks for a handle `without_retries`. A header that is said to exist and cannot be read is a passing error. A key that
cannot be parsed is a lasting one, whose message names the key.

**Test.** `a_command_outlasts_a_passing_error_and_the_protocol_hears_of_it_at_once` and `a_key_with_two_slashes_is_named_and_not_waited_for`.

**Cost.** A command on a service that is down takes 3 s longer to say so. A repair [waits longer](an-outage-ended-a-repair.md). A store with such a key cannot be extended or removed until the object is renamed.
