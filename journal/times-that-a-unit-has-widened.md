# A time that a unit may have widened is refused

`np.float32([70_000.1]) * pq.ms` is 70000.1015625 in double precision, which is also sample 8,960,013 of a recording at 128 kHz. The two belong to different steps, and Ranvier gets the same bits for both. So it refuses the time, and names the two ways to say which is meant.
This replaces the last two parts of [the earlier entry](bugs/single-precision-times.md).

## The problem

A list of likely clocks decided whether such a time was moved, refused or taken as it was. After 65 s every number in single precision is a tick of one of those, so it came a step late in silence. So did all times of an array that had one off the grid.

## The options

| option | result |
|---|---|
| see the type before the multiplication | NumPy widens the array inside the script's own expression, before Ranvier is called |
| always take the bits | About half the times of a train on the grid come a step late |
| always take the grid | A fifth of the spikes of a recording at 32 kHz came a step early, when that was tried |
| refuse where the two differ | chosen. It needs no list of clocks |

A time is doubtful if all of its array fits single precision, in its own unit or in ms, and it lies within one such rounding error on the wrong side of the end or the middle of a step. A whole number counts as exact, unless it is the rounding of that border.

## What it costs

Widened trains that used to be moved onto the grid are now refused. So are recordings at 32 kHz with a unit that end between about 52 and 524 s, since their samples fit single precision in ms. Plain ms are always taken.

## A wrong guess

The first version of the new test expected a refusal of 13 × 0.1 in single precision. That is only 7 × 10⁻⁸ ms late, which the native side already puts on its step.
