# The CPU changed the spikes of a NEST script

**How it showed.** With `I_e` from `gaussian2D`, 900 neurons gave 133,078 spikes with AVX-512 and 133,055 without. A script with listed Gaussian
weights could not resume its own store.

**Found by.** An independent search of what Ranvier assumes of other programs.

**Cause.** Parameters were evaluated by NumPy's `exp`, `sin`, `cos` and `power`, whose loops round differently. Masks were turned by a matrix product.

**Fix.** They use the engine's functions, through `_fronts/portable.py`. Random numbers still come from NumPy's generator, since any other would
change every script that draws. Tests pin them. Its Gaussian and exponential draws call the C library's `log1p` in their far tails, which another C
library might round differently; that was not seen.

**Test.** `tests/pynest/test_seeds.py`.

**Cost.** Values from these functions, and lognormal ones, change in their last bit. Scripts that have such cannot resume their old stores.
