"""Strikes real machines with random faults on one host, and holds all that clients are told to the promises.

Findings carry the ids of docs/guarantees.md. It needs root, `unshare`, `nft`, loop devices, `cc` and
libfaketime. The scenarios on S3 also need `make ceph`, and `brian` the environment that `make test-brian`
creates. A seed fixes the order of the faults but not their timing, so read a finding in its scenario's
`timeline.txt`.
"""
