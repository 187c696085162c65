# A dead machine's last heartbeat counted as a sign of life

**Seen.** When two machines died 0.24 s apart, a healthy one was dropped, once.

**Cause.** A broken link is blamed only after both of its ends have been heard from again. A heartbeat counted from when the leader read it, and a
machine's last one can be read a second after its death. With both dead machines "heard", the leader looked for a partition, and the survivors have the most broken links.

**How it was found.** 300 simulated pairs of deaths, 0 to 960 ms apart, never dropped a healthy machine. Asking for more, that no link is blamed where only machines
died, failed at once: "links to host003 broke", with a store that takes up to 400 ms. So the cause is shown, and the dropped machine itself was not reproduced.

**Fix.** A heartbeat shows life only as of the beginning of the read before the one that found it. A link is blamed once each end has lived since the first
break was reported, or reports a broken link itself. The first machine to die does neither.

| tried first | result |
|---|---|
| that dating, against the time when reports have settled | a partition missed its limit of 5 s |
| each end must have lived since it was first named | one of 200 machines cut off: 5.2 s |
| each end must have lived since the first report | 5.3 s. A cut-off machine is read only every 1.6 s there, so it needed a second heartbeat |

A write that lands long after its author died can still pass for life. That costs an epoch and no result.
