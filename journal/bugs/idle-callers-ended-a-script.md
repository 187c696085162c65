# Idle connections ended or hung a live script

**How it showed.** A thousand idle connections took all of a script's descriptors. With several machines it listened on all interfaces, even if it had an `address`.

**Found by.** An independent search of the guards.

**Cause.** Its port kept any number of silent callers for an hour, and nothing emptied the backlog between two calls.

**Fix.** It has a rank's `Doorkeeper`, and keeps 128 callers who have proved nothing, at the cost of the host that has most. A machine calls again if it is dropped.
The script has the handshake's last word, so no machine takes itself for admitted before it is. It listens only on its `address`, if its host has that.

**Test.** The last two of `tests/package/test_script_links.py`.

**Cost.** One sleeping thread for each simulation.
