# A test of PyNN's COBA network rested on one chaotic seed

With the cheap generator, the example fired at 1.3 Hz for 14.4. Its self-sustained activity had died out early. Was that chance, or a wrong law?

| 200 ms of the network | Ranvier | NEST |
|---|---|---|
| 30 seeds of the wiring, and one of the stimulus | 2 died, and the others had 15.5 Hz | none died, 16.5 Hz |
| 40 seeds of both | none died, 16.5 Hz | none died, 16.5 Hz |

These rates are above the test's 14.4 Hz, which is over a whole second, presumably since the first burst weighs more in 200 ms.
The first row looks like a fault, but each simulator had one draw of the hundred spikes that start the network. The test now takes the median of the script's seed and
four others, within 10% where it allowed 15.
