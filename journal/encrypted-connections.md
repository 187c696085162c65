# Every connection is encrypted, and only writing the store gives trust

**Decision.** All TCP connections, between ranks and between a script and its machines, begin with a Noise handshake by the library `snow`, and carry AES-256-GCM records. The primitives are those of AWS-LC.
A machine is let in only by a key that reached the others through a write to the store, or that its script gave it in private. The run's secret signs hints and nothing else, so its rights are no longer watched.
The code is in `crates/crypto`, and [WIRE.md](../crates/exchange/WIRE.md#tcp) has the bytes.

## The problem

Ranks and scripts had a handshake each, both home-made, and then talked in the clear. Frames had a CRC-32, which whoever changes a frame can work out again. A script's orders had no checksum at all, although the guarantees said so.
A relay on loopback showed both: the store's path could be read in the traffic, and so could a volley of spikes.

The invitation to a script's guests was XORed with a pad from the run's secret. So whoever had read the secret could give the script false replies. Five fixes had tried to notice that, by the file's rights and dates, and to renew
the secret in time. That took about 400 lines, and each fix had an edge: a `chmod` that is undone before a machine looks cannot be seen, and S3 shows no rights. Under a `launcher` the script's key also lay in the store as a plain file,
which a `chmod -R a+r` opened and nothing renewed.

## The options

CPU time of both ends together, on one core of a loaded AMD EPYC, as the least of five rounds. Each frame has its length encrypted apart, as it has in the product.

| | a handshake | 16 bytes | 256 bytes | 4 KiB | 1 MiB | GB/s for one end |
|---|--:|--:|--:|--:|--:|--:|
| before: two CRC-32 | | 28 ns | 59 ns | 0.24 µs | 44 µs | 48 |
| **`snow` with AWS-LC's AES-256-GCM, as built** | **117 µs** | **583 ns** | **682 ns** | **1.8 µs** | **206 µs** | **10** |
| AWS-LC's AES-256-GCM alone | | 466 ns | 541 ns | 1.3 µs | 193 µs | 11 |
| AWS-LC's AES-128-GCM alone | | 474 ns | 521 ns | 1.2 µs | 182 µs | 12 |
| AWS-LC's ChaCha20-Poly1305 alone | | 980 ns | 1,153 ns | 4.8 µs | 1,006 µs | 2.1 |
| `snow` with its own AES-256-GCM | 229 µs | 1,683 ns | 1,937 ns | 5.9 µs | 1,134 µs | 1.8 |
| `snow` with its own ChaCha20-Poly1305 | 222 µs | 5,380 ns | 6,255 ns | 13.9 µs | 2,203 µs | 1.0 |
| for scale: a write and a read of a socket on loopback | | 8,274 ns | 8,040 ns | 8.3 µs | 300 µs | 7 |

So a small frame costs 7% more than its two system calls did, and bulk data 1.5 times the CPU time that it did on loopback. A record adds 34 bytes and a message 4, where the checksummed header had 12.
A handshake with a script takes 419 µs. A link's keys take 1.5 kB. It also holds one record in each direction, which is as large as its traffic makes it, up to 64 KiB.
`make bench-encryption` measures the product's row, and whole runs whose ranks talk only through sockets.

- **AWS-LC** is in the program already, for S3, so the wheel's build needs nothing new: `snow` is plain Rust. The adapter is about 130 lines, and a test has it talk to `snow`'s own primitives.
- **rustls** is there too, and was not measured. It has no external pre-shared keys, so each rank would need a certificate or a raw key with a verifier of ours.
- **One message for a length and its body** would halve the cost of a small frame. But a reader must then believe a length before it can check it, and may wait for ever.

## What whole runs pay

Seconds for a biological second on 32 otherwise idle cores of an AMD EPYC: the median and the range of five runs of each commit, in turn. 9366fd11 also has the other fixes of numerics 9, so the last three rows, which use no socket, are the control.
Each pair had equal digests of spikes and of weights.

| run | 3e61681d | 9366fd11 |
|---|--:|--:|
| `microcircuit.json`, 32 ranks that talk only by sockets | 2.92 (2.54 to 3.30) | 3.18 (2.88 to 5.22) |
| the same on 8 ranks of 4 threads | 1.03 (0.93 to 1.07) | 1.07 (0.98 to 1.37) |
| the same in one process | 0.56 (0.46 to 0.66) | 0.51 (0.46 to 0.58) |
| 100,000 neurons with built-in STDP | 1.58 (1.43 to 1.73) | 1.53 (1.41 to 1.67) |
| 8 regions with a rule as equations | 0.84 (0.77 to 1.48) | 0.76 (0.71 to 0.78) |

With sockets the new commit was slower in 8 of 10 pairs. So encryption likely costs about 9% where tiny frames are most of the work, and 4% on 8 ranks, although both lie within the ranges. The two worst runs came while the host took the cores away.
The checks of each synapse's invariant do not show.

## Who is let in

Ranks keep the key that the leader wraps for each member's public key. The wrapping is now RFC 3394's in the place of an XOR, and the secret has no part in that key.

The plan for guests was the same: the script's machines would look for guests' public keys, and seal the invitation for each. That needs polling on both sides, and a list in the heartbeats.
It is simpler to publish only the script's address and public key, and to let the script look the caller's key up in its own store. Noise's `IK` gives it that key in the first message.
A launcher's machines do the same beside their invitation. The key stays in the invitation where that is outside the store, since compute nodes may not be able to write there.

A launch that may not read the secret now simply replaces it, and live machines read it again every few seconds. Until they have, they miss each other's hints, which costs only time. So nobody joins again for a new secret, and no colleague is refused for one.

## What went wrong

- **A dropped record is invisible until the next one comes.** In a closed loop none may come, since both ends wait. So each burst is followed by an empty message. The first design sent that with each probe, but a peer's empty messages count as life and put the probes off.
- **A script took a machine whose first message was damaged for one that had never called,** and failed with "the command ended with code 0". The relay found this. A machine now counts from its handshake.

## What an independent test found

- **A machine left for good when its connection for launches was damaged,** and a run whose `min_machines` needed it waited for ever. To the machine, that looks just like the end of its script. So it acts safely for both: it stops and ends its ranks,
  and then calls again as a new machine. If the call is refused, it leaves. This costs a build. Numbering the messages and resuming the connection would save that, but the script would have to guess for how long a machine that has hung up may still return.
  A script now shuts its port down at its end, since a process that it has forked would keep the port open.
- **A dropped message of the handshake left a script and its machine waiting for each other.** The relay had spared handshakes. A script may not answer for hours, so no time limit can fail the call. It is begun again after 20 s, then 40 s, and so on.

27 faults in those connections and handshakes now give the replies and digests of an undisturbed script. A guest on Ceph's S3, a guest of another user, and a launcher's machines that go through three stores worked as they were.

A reading of the code found no key that is used with one nonce twice. Each connection has its own ephemeral keys, nothing is encrypted again for a retransmission, and a forked script never uses its parent's connections.
The TCP connections without a handshake only time or probe a port, and carry no data. The guarantees now state three limits that the reading found: a reader's locks can make a dead machine seem alive, a script trusts an admitted machine
across stores, and under a launcher with S3 a private key lies in the script's directory.

## A flood stays a limit

When a port's backlog is full, the kernel drops calls before Ranvier sees them. A socket filter or `TCP_MD5SIG` could turn strangers away in the kernel, but each needs the peers' addresses or a key, and a rank listens before it has either.
Neither helps against a flood that fills the link. So this is now in the guarantees: a flood costs time, and never a result. A hello without the key is refused before any Diffie-Hellman is computed, so it costs a rank little.
