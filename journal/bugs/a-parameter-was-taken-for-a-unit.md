# A forgotten parameter was taken for a unit

**How it showed.** `dv/dt = (gl*(El - v) + I)/cm` ran without a `cm` among the parameters, with a capacitance of 10,000.

**Found by.** A public report about Brian 2, tried on Ranvier.

**Cause.** `cm` is a unit too. A plain parameter has whichever dimension fits, so the check of dimensions found nothing. It never can for an amplitude called `amp`.

**Fix.** Eight units whose names are usual for parameters count only where their place shows them to be units: after a number or another unit, raised to a power,
or dividing something of their own dimension. To ask that of all units would refuse `V_m/mV`, `weight*Hz` and `lambda_0/second`, which the manual and the library use.

**Test.** `a_forgotten_parameter_is_not_the_unit_of_its_name`.

**Cost.** A model that means the unit in `x*um` may have to write `x*(1*um)`. A forgotten parameter right after a number, as in `2*cm`, is still the unit.
