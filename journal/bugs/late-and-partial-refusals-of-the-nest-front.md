# `ranvier.nest` refused some calls late or in part, and other small answers

**How it showed.** A refused `set` of several nodes, of synapses or of the kernel took effect in part. Bad values of neurons and bad times of devices were refused only by `Simulate`. A new rate whose time had come was dropped in silence, and `start=1e9` gave an `OverflowError`. Recorded times differed from NEST's in the last bit, so fine bins had other counts.

**Found by.** An independent search of the clients.

**Cause.** Values were checked as they were applied, or when they were translated. Times were decimals, where NEST multiplies tics.

**Fix.** Each call checks all before it changes anything. A generator that starts after any run is left out. Recorded times are NEST's, but in a store of numerics 7.

**Test.** The last five of `tests/pynest/test_odd_values.py`.

**Cost.** A `set` of one neuron's parameter before `Simulate` takes 0.07 ms in place of 0.01 (one measurement, on a loaded machine).
