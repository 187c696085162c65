# An exported macro could run instructions that the CPU lacks

**How it showed.** By reading. Safe code could call `with_features!` with any value for its token and any features, and so run AVX-512 on a CPU without it. No code of ours did.

**Found by.** The audit of e943d4d.

**Cause.** The macro held the `unsafe` call, and trusted its caller to have a real token. It has to be exported, since `dispatch!` expands to it.

**Fix.** It only declares the function. The call is in `dispatch!`, beside the check of the CPU that justifies it.

**Test.** The example in the documentation of `with_features!`, which must fail to compile.

**Cost.** A few lines that stand three times.
