# A pair of populations that was out of reach limited a union's axonal delay

**How it showed.** With a mask and delays of at least 0.5 ms by distance, an `axonal_delay` of 0.3 ms was refused: "give from 0 to 0.1 ms".

**Found by.** The new test that compares a projection between unions with its pairs. An independent search of the engine had it as a lead.

**Cause.** A pair without synapses has a delay of one step as a stand-in, and was checked like the others.

**Fix.** Such a pair takes any axonal delay and any latency.

**Test.** `tests/package/test_unions.py`.
